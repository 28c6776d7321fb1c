//! A machine that is restored with its memory goes on in a generation that is not new. Here a daemon
//! does so because it draws the same name for its generation in both lives.

use std::fs;
use std::path::{Path, PathBuf};

use serde_json::json;
use twinvol_rig::{PATIENCE, Pair, wait_until};

use crate::support::*;

/// Has each `getrandom` of eight bytes succeed without writing any.
const SHIM: &str = r#"
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <stddef.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
__attribute__((constructor)) static void begin(void) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getrandom, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[1])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 8, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
    if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) || prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program))
        abort();
}
"#;

/// A separated pair whose `b` is down.
struct Lives {
    pair: Pair,
    snapshot: PathBuf,
    shim: PathBuf,
}

impl Lives {
    fn new() -> Lives {
        let pair = depot().cuttable().config("peer_search = '0s'").start();
        Record::written(&pair.b, 0..20);
        pair.separate();
        let snapshot = snapshot(&pair, &pair.b);
        pair.b.kill();
        let [source, shim] = ["shim.c", "shim.so"].map(|it| pair.scratch().join(it));
        fs::write(&source, SHIM).unwrap();
        tool("cc", &["-shared", "-fPIC", "-o", text(&shim), text(&source)]);
        Lives { pair, snapshot, shim }
    }

    /// `b` goes back to the snapshot, sells, and is down again.
    fn live(&self, blocks: impl IntoIterator<Item = u64>) -> Record {
        let b = &self.pair.b;
        b.kill();
        roll_back_store(b, &self.snapshot.join("data"));
        self.put_back_memo(&self.snapshot.join("memo"));
        b.spawn_with(&[("LD_PRELOAD", self.shim.clone())]);
        wait_until("b answers", || b.try_status().is_some());
        let sales = Record::written(b, blocks);
        b.kill();
        sales
    }

    fn put_back_memo(&self, memo: &Path) {
        roll_back_memo(&self.pair.b, memo);
    }
}

#[test]
fn the_sales_of_both_lives_are_kept() {
    wait_for_turn();
    let lives = Lives::new();
    let pair = &lives.pair;
    let first = lives.live(1..4);
    pair.b.start();
    pair.rejoin("connected");
    pair.separate();
    let second = lives.live(9..12);
    pair.b.start();
    pair.rejoin("diverged");
    pair.wait_for_replicas();
    first.assert_on(&pair.a);
    pair.a.run("resolve", &["--winner", "a", "--yes"]).ok();
    pair.wait_for("connected");
    second.assert_in(&mut open_copy(&pair.a, &copy_of(&pair.a, "b")), "the copy");
}

#[test]
fn a_disk_that_went_far_beyond_a_memo_of_another_life_does_not_pass_for_one_with_its_sales() {
    wait_for_turn();
    let lives = Lives::new();
    let pair = &lives.pair;
    lives.live(9..12);
    let memo = pair.scratch().join("memo-of-the-first-life");
    fs::copy(pair.b.settings.dir.join("memo"), &memo).unwrap();
    lives.live(100..4400);
    lives.put_back_memo(&memo);
    pair.b.start();
    assert_eq!(pair.b.status()["outdated"], true, "the disk passes for one with those sales");
    pair.link().heal();
    for node in pair.nodes() {
        node.wait_until("a loss", PATIENCE, |status| status["losses"] != json!([]));
    }
}
