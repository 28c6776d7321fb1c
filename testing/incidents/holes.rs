//! Zeros that must take their space, and discards of what takes none.

use twinvol_rig::{Node, Side, wait_until};

use crate::failed_disk::with_data_in;
use crate::support::*;

#[test]
fn zeros_without_a_hole_keep_their_room_or_fail_at_once() {
    wait_for_turn();
    let disk = Mount::small(256 * MIB);
    let pair = with_data_in(depot(), Side::A, &disk.join("data"));
    let too_much = "
def error(*arguments):
    try: h.zero(*arguments)
    except nbd.Error as error: return error.errno
assert error(300 << 20, 0, nbd.CMD_FLAG_NO_HOLE) == 'ENOSPC'
assert error(4096, 0, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FAST_ZERO) in ('ENOTSUP', 'EOPNOTSUPP')
assert error(300 << 20, 0, nbd.CMD_FLAG_FAST_ZERO) is None";
    nbdsh(&pair.a.uri(), &[], too_much);
    assert_eq!(pair.a.count("used_bytes"), 0);

    // The second time, it has its room already.
    nbdsh(&pair.a.uri(), &[], "for _ in 1, 2: h.zero(150 << 20, 0, nbd.CMD_FLAG_NO_HOLE)");
    assert!(pair.b.count("used_bytes") >= 150 * MIB);
    pair.b.stop();
    disk.fill();
    Record::written(&pair.a, 0..150 * MIB / BLOCK).assert_on(&pair.a);
}

#[test]
fn zeros_without_a_hole_change_just_their_range_and_stay_allocated_through_a_resync() {
    let pair = depot().size_bytes(16 * MIB).start();
    pair.b.stop();
    let uri = pair.a.uri().to_string();
    tool("qemu-io", &["-f", "raw", "-c", "write -P 7 0 4M", "-c", "write -z 1000 9M", &uri]);
    pair.b.start();
    pair.wait_for("connected");
    let check = "
assert h.pread(16 << 20, 0) == (b'\\7' * 1000).ljust(16 << 20, b'\\0')
h.block_status(5 << 20, 8 << 20, lambda context, offset, extents, error: print(extents))";
    let extents = nbdsh(&pair.b.read_only_uri(), &["base:allocation"], check);
    assert_eq!(extents.trim(), format!("[{}, 0, {}, 3]", MIB + BLOCK, 4 * MIB - BLOCK));
}

#[test]
fn stock_tools_import_a_sparse_image_as_holes_unless_told_to_allocate_it() {
    let pair = depot().size_bytes(64 * MIB).config("access = 'shared'").start();
    let (image, uri) = (pair.scratch().join("ext4.img"), pair.a.uri().to_string());
    tool("mkfs.ext4", &["-q", text(&image), "64M"]);
    let imports: [(&str, &[&str], bool); 4] = [
        ("nbdcopy", &["--allocated"], true),
        ("nbdcopy", &[], false),
        ("nbdcopy", &["--allocated", "--connections=1"], true),
        ("qemu-img", &["convert", "-n", "-f", "raw", "-O", "raw"], false),
    ];
    for (program, options, allocates) in imports {
        tool(program, &[options, &[text(&image), &uri]].concat());
        tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", text(&image), &uri]);
        let expected = if allocates { 48 * MIB..65 * MIB } else { 0..16 * MIB };
        wait_until(program, || expected.contains(&pair.b.count("used_bytes")));
    }
}

/// As `fstrim` does, in the largest requests that a client with sectors of 512 bytes can send.
fn discard_from(node: &Node, offset: u64) {
    let (mut client, step) = (node.client(), u32::MAX - 511);
    for at in (offset..client.size_bytes()).step_by(step as usize) {
        let left = u32::try_from(client.size_bytes() - at);
        client.trim(at, left.map_or(step, |left| left.min(step))).unwrap();
    }
}

#[test]
fn a_discard_in_a_cut_counts_only_the_blocks_that_held_data() {
    let pair = depot().size_bytes(TIB / 8).start();
    let mut record = Record::written(&pair.a, 0..100);
    Record::written(&pair.a, (0..10_000).map(|n| 100 + 2 * n));
    pair.b.stop();
    record.write(&pair.a, 0..7);
    discard_from(&pair.a, 100 * BLOCK);
    for _ in 0..2 {
        assert_eq!(["changed_blocks", "unmirrored_blocks"].map(|it| pair.a.count(it)), [10_007; 2]);
        pair.a.kill();
        pair.a.start();
    }
    pair.b.start();
    pair.assert_level(&record);
    wait_until("both have freed them", || pair.b.count("used_bytes") == 100 * BLOCK);
}

#[test]
fn a_discard_of_holes_alone_makes_no_divergence() {
    let pair = depot().cuttable().start();
    let mut record = Record::written(&pair.a, 0..100);
    pair.separate();
    discard_from(&pair.b, 100 * BLOCK);
    record.write(&pair.a, 50..150);
    pair.rejoin("connected");
    pair.assert_level(&record);
}

#[test]
fn in_a_merge_zeros_overlap_with_the_other_sides_sales_and_discarded_holes_do_not() {
    for winner in [Side::A, Side::B] {
        let pair = depot().cuttable().start();
        let (trimmer, seller) = (pair.node(winner), pair.node(winner.other()));
        Record::written(trimmer, (0..10_000).map(|n| 1000 + 2 * n));
        pair.separate();
        nbdsh(&trimmer.uri(), &[], "h.zero(10 * 4096, 0)");
        let sales = Record::written(seller, 0..100);
        pair.rejoin("diverged");
        pair.wait_for_replicas();
        discard_from(trimmer, 10 * BLOCK);
        resolve(trimmer, winner.name(), &["--merge", "--disconnect-clients"]).ok();
        pair.assert_level(&sales.part(10..100));
        assert_eq!(copy_of(seller, winner.other().name())["changed_blocks"], 10);
        for block in [0, 1000, 20_998] {
            assert_eq!(seller.reader().read(block * BLOCK, 4096).unwrap(), [0; 4096]);
        }
    }
}

#[test]
fn a_long_zeroing_over_tcp_outlasts_any_number_of_sales_elsewhere() {
    let pair = depot().size_bytes(1024 * MIB).nbd_over_tcp().start();
    // Its first byte of a reply would show that the client has been asked if it is there.
    let script = format!(
        "
import select
till, sale = nbd.NBD(), nbd.Buffer.from_bytearray(bytearray(b'x' * 4096))
till.connect_uri('{}')
zeroing = h.aio_zero(256 << 20, 0, flags=nbd.CMD_FLAG_NO_HOLE)
while not select.select([h.aio_get_fd()], [], [], 0)[0]:
    for block in range(512 - till.aio_in_flight()):
        till.aio_pwrite(sale, (512 << 20) + block * 4096, completion=lambda error: 1)
    till.poll(10)
h.poll(0)
assert h.aio_command_completed(zeroing)",
        pair.a.uri()
    );
    nbdsh(&pair.a.uri(), &[], &script);
}

#[test]
fn a_resolve_does_not_split_a_long_zeroing() {
    let pair = depot().size_bytes(256 * MIB).cuttable().start();
    let marks = || (1..128).map(|n| n * MIB / BLOCK);
    let record = Record::written(&pair.a, marks());
    pair.separate();
    [&pair.a, &pair.b].into_iter().for_each(|node| _ = Record::written(node, [0]));
    pair.rejoin("diverged");
    let uri = pair.b.uri();
    std::thread::scope(|scope| {
        scope.spawn(|| nbdsh(&uri, &[], "h.zero(127 << 20, 1 << 20, nbd.CMD_FLAG_NO_HOLE)"));
        wait_until("it has begun", || pair.b.count("changed_blocks") > 1);
        pair.a.run("resolve", &["--winner", "a", "--yes", "--keep-clients"]).ok();
    });
    pair.assert_level(&record);
}

#[test]
fn zeros_without_a_hole_get_the_room_of_a_trim_and_of_a_snapshot() {
    wait_for_turn();
    for has_snapshot in [false, true] {
        let disk = Mount::small(256 * MIB);
        let pair = with_data_in(depot(), Side::A, &disk.join("data"));
        nbdsh(&pair.a.uri(), &[], "for n in range(140): h.pwrite(b'x' * (1 << 20), n << 20)");
        if has_snapshot {
            pair.a.run("snapshot", &["night"]).ok();
        }
        let again = "h.trim(140 << 20, 0); h.zero(140 << 20, 140 << 20, nbd.CMD_FLAG_NO_HOLE)";
        nbdsh(&pair.a.uri(), &[], again);
    }
}
