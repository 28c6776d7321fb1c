//! What stock clients get when they list or open the exports of an exclusive volume.

use twinvol_rig::nbd::{Request, Uri, errno};
use twinvol_rig::{Node, PATIENCE, run, tied_command};

use crate::support::*;

fn exclusive() -> Servers {
    Servers::start(depot().config("access = 'exclusive'\nhold_grace = '1h'\npeer_search = '100ms'"))
}

fn read_only(node: &Node) -> Uri {
    node.settings.nbd.export("depot.ro")
}

#[test]
fn a_refused_opening_tells_a_stock_client_who_holds_and_what_to_do() {
    let pair = exclusive();
    let (holder, uri) = (Qemu::holding(&pair.a), pair.b.uri().to_string());
    let clients: [&[&str]; 3] = [
        &["qemu-img", "info", &uri],
        &["nbdinfo", &uri],
        &["/usr/bin/python3", "-m", "nbd", "-u", &uri, "-c", "pass"],
    ];
    for client in clients {
        // libnbd shows a server's message only when it is asked to.
        let said =
            run(tied_command(client[0]).args(&client[1..]).env("LIBNBD_DEBUG", "1")).refused();
        assert_mentions(&said, &holder.name());
        assert_mentions(&said, "--take");
    }
    assert_mentions(&pair.b.log(), &holder.name());
    assert_healthy(&pair);
}

/// Block 100 reads as `byte`, and nothing can be changed.
#[track_caller]
fn assert_only_reads(node: &Node, byte: u8) {
    let mut client = node.connect(&read_only(node), PATIENCE).expect("it always opens");
    assert!(client.is_read_only());
    let offset = 100 * BLOCK;
    for change in [
        Request::Write { offset, data: &[0xee; 4096], fua: false },
        Request::Trim { offset, length: 4096 },
        Request::WriteZeroes { offset, length: 4096 },
    ] {
        assert_eq!(client.call(change).err().and_then(|error| error.errno()), Some(errno::EPERM));
    }
    assert!(client.read(offset, 4096).unwrap() == [byte; 4096]);
}

#[test]
fn the_read_only_export_always_opens_never_holds_and_cannot_write() {
    let pair = exclusive();
    // Nobody holds, and a reader that stays keeps nobody out.
    pair.nodes().iter().for_each(|node| assert_only_reads(node, 0));
    let mut reader = pair.b.connect(&read_only(&pair.b), PATIENCE).unwrap();
    let holder = Qemu::holding(&pair.a);
    assert!(reader.read(100 * BLOCK, 4096).unwrap() == [1; 4096]);
    for node in pair.nodes() {
        assert_only_reads(node, 1);
        tool("nbdinfo", &["--is", "read-only", &read_only(node).to_string()]);
        tool("qemu-img", &["info", &read_only(node).to_string()]);
    }
    holder.quit();

    // For a process that is fenced.
    let _evicted = pair.a.client();
    pair.b.run("hold", &["--take", "--yes"]).ok();
    assert!(try_open(&pair.a).is_err());
    assert_only_reads(&pair.a, 1);

    // Cut off, and then behind.
    pair.separate();
    assert_only_reads(&pair.a, 1);
    let mut holder = Qemu::attach(&pair.b);
    assert!(holder.write(100, 2));
    pair.limit_resync(PAUSE);
    pair.rejoin("resyncing");
    assert_only_reads(&pair.a, 2);
}

#[test]
fn listing_and_asking_about_exports_never_take_the_hold_and_are_never_refused() {
    let pair = exclusive();
    // It is still connected to `b` while another client writes on `a`.
    let ask_and_then_write = format!(
        "h.set_opt_mode(True); h.connect_uri('{}')\n\
         h.opt_list(lambda name, description: print(name))\n\
         h.opt_info(); print(h.get_size())\n\
         import subprocess\n\
         subprocess.run(['qemu-io', '-f', 'raw', '-c', 'write 0 4k', '{}'], check=True)",
        pair.b.uri(),
        pair.a.uri()
    );
    let said = tool("/usr/bin/python3", &["-m", "nbd", "-c", &ask_and_then_write]);
    for wanted in ["wrote 4096/4096", "1073741824\n", "depot\n", "depot.ro\n"] {
        assert_mentions(&said, wanted);
    }

    let mut holder = Qemu::holding(&pair.a);
    for node in pair.nodes() {
        let list = tool("nbdinfo", &["--list", &node.uri().to_string()]);
        assert_mentions(&list, "export=\"depot\"");
        assert_mentions(&list, "export=\"depot.ro\"");
        wait_for_holders(node, &["a"]);
    }
    assert!(holder.write(100, 2));
}
