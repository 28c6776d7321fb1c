//! A machine is suspended. Its processes stand still, and so does `CLOCK_MONOTONIC`.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use twinvol_rig::nbd::Request;
use twinvol_rig::{PATIENCE, Pair, Process};

use crate::support::*;

/// Takes the nanoseconds in the file `$ASLEEP` off that clock, as the kernel does.
const SHIM: &str = r#"
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long long *asleep;
int clock_gettime(clockid_t id, struct timespec *time) {
    if (!asleep) asleep = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("ASLEEP"), O_RDONLY), 0);
    long long slept;
    int result;
    do { slept = *asleep; result = syscall(SYS_clock_gettime, id, time); } while (slept != *asleep);
    if (id == CLOCK_MONOTONIC) {
        long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec - slept;
        time->tv_sec = nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
    }
    return result;
}
"#;

/// The daemon of `b`.
struct Sleeper {
    daemon: Process,
    asleep: File,
}

impl Sleeper {
    fn start() -> (Pair, Sleeper) {
        // Long enough for the link to come back, however busy the machine is.
        let pair = depot().cuttable().init();
        pair.b.configure("peer_search = '60s'");
        let [source, shim, asleep] =
            ["shim.c", "shim.so", "asleep"].map(|it| pair.scratch().join(it));
        fs::write(&source, SHIM).unwrap();
        tool("cc", &["-shared", "-fPIC", "-o", text(&shim), text(&source)]);
        fs::write(&asleep, [0; 8]).unwrap();
        let mut serve = pair.b.twinvol("serve");
        serve.env("LD_PRELOAD", shim).env("ASLEEP", &asleep);
        serve.stderr(File::create(&pair.b.settings.log).unwrap());
        let daemon = Process::spawn(serve);
        pair.a.start();
        pair.wait_for("connected");
        (pair, Sleeper { daemon, asleep: File::options().write(true).open(asleep).unwrap() })
    }

    /// The network comes back only after the machine has, so `b` hears no reset.
    fn suspend(&mut self, pair: &Pair, meanwhile: impl FnOnce()) {
        assert!(self.daemon.pause());
        let began = Instant::now();
        pair.link().cut();
        meanwhile();
        // A shorter suspend is like any short cut.
        std::thread::sleep(Duration::from_secs(1).saturating_sub(began.elapsed()));
        let slept = i64::try_from(began.elapsed().as_nanos()).unwrap();
        self.asleep.write_all_at(&slept.to_ne_bytes(), 0).unwrap();
        self.daemon.resume();
        pair.b.wait_for("separated");
        pair.link().heal();
    }
}

#[test]
fn a_node_that_wakes_from_a_suspend_serves_no_old_data() {
    let (pair, mut sleeper) = Sleeper::start();
    let mut record = Record::written(&pair.a, [7]);
    let (mut sender, mut receiver) = pair.b.reader().split();
    sleeper.suspend(&pair, || {
        record.write(&pair.a, [7]);
        sender.send(0, Request::Read { offset: 7 * BLOCK, length: 4096 }).unwrap();
    });
    assert!(receiver.receive().unwrap().result.unwrap() == record.content(7), "old data");
}

#[test]
fn a_write_that_sat_through_a_suspend_does_not_replace_a_newer_one() {
    let (pair, mut sleeper) = Sleeper::start();
    let (mut client, mut older, mut newer) =
        (pair.b.client(), Record::default(), Record::default());
    client.set_timeout(PATIENCE).unwrap();
    sleeper.suspend(&pair, || {
        older.send(&mut client, [7]).unwrap();
        newer.write(&pair.a, [7]);
    });
    older.receive(&mut client, 1).expect_err("the older write was carried out");
    pair.assert_level(&newer);
}
