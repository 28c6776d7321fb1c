//! `twinvol backup` and `restore`, with a real S3 server behind a link, and with a folder.

mod pruning;
mod sending;

use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use twinvol_rig::{Node, Output, PATIENCE, Pair, Process, run, tied_command, wait_until};

use crate::support::*;

const YORK: &str = "s3://depots/york";

fn dir(node: &Node) -> &str {
    text(&node.settings.dir)
}

fn backup(arguments: &[&str]) -> Output {
    run(tied_command(BINARY).arg("backup").args(arguments))
}

#[track_caller]
fn send(node: &Node) -> String {
    node.wait_for("connected");
    send_alone(node)
}

#[track_caller]
fn send_alone(node: &Node) -> String {
    backup(&["run", dir(node)]).ok().trim().into()
}

/// Makes a folder both nodes' target.
fn set_folder(pair: &Pair, options: &[&str]) -> (PathBuf, String) {
    let folder = pair.scratch().join("head office");
    let url = format!("file://{}", text(&folder));
    for node in pair.nodes() {
        backup(&[&["set", dir(node), "--to", &url], options].concat()).ok();
    }
    (folder, url)
}

fn set_york(office: &HeadOffice, pair: &Pair) {
    for node in pair.nodes() {
        run(&mut office.at_depot_as("york", &["backup", "set", dir(node), "--to", YORK])).ok();
    }
}

fn send_to(office: &HeadOffice, node: &Node) -> Output {
    node.wait_for("connected");
    run(&mut office.at_depot(&["backup", "run", dir(node)]))
}

#[track_caller]
fn entries(list: Output) -> Vec<Value> {
    serde_json::from_value(list.json()).unwrap()
}

#[track_caller]
fn list(url: &str) -> Vec<Value> {
    entries(backup(&["list", url, "--json"]))
}

fn each<'a>(entries: &'a [Value], field: &str) -> Vec<&'a str> {
    entries.iter().map(|it| it[field].as_str().unwrap()).collect()
}

/// The backups that no other has the writes of, and that nobody has decided against.
fn current(url: &str) -> Vec<String> {
    let all = list(url).into_iter().filter(|it| it["current"] == true);
    all.map(|it| it["name"].as_str().unwrap().into()).collect()
}

/// A plan, a record or a layer.
fn load(object: &Path) -> Value {
    serde_json::from_str(&tool("zstd", &["-dc", text(object)])).unwrap()
}

fn save(object: &Path, contents: impl ToString) {
    let plain = object.with_extension("");
    fs::write(&plain, contents.to_string()).unwrap();
    tool("zstd", &["-qf", "--rm", text(&plain)]);
}

/// Makes that snapshot the volume of both nodes.
fn go_back(pair: &Pair, snapshot: &str) {
    pair.a.run("promote", &[snapshot, "--yes"]).ok();
    pair.wait_for("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
}

/// Data that does not compress.
fn write_noise(node: &Node, mebibytes: Range<u64>) {
    let (mut client, mut data) = (node.client(), vec![0; 1 << 20]);
    for at in mebibytes {
        fastrand::fill(&mut data);
        client.write(at * MIB, &data).unwrap();
    }
}

/// By the manual's recipe.
#[track_caller]
fn restore_by_hand(folder: &Path, name: &str) -> PathBuf {
    let image = folder.with_file_name(format!("{name}.{}.img", fastrand::u64(..)));
    let recipe = ["-c", HeadOffice::manuals("bash"), "restore.sh", name, text(&image)];
    run(tied_command("bash").args(recipe).current_dir(folder)).ok();
    image
}

#[track_caller]
fn assert_equal(image: &Path, node: &Node) {
    let export = image.with_extension("export");
    node.run("export", &[text(&export)]).ok();
    tool("qemu-img", &["compare", "-f", "raw", "-F", "raw", text(image), text(&export)]);
}

#[track_caller]
fn wait_for_snapshots(node: &Node, names: &[&str]) {
    wait_until(&format!("the snapshots are {names:?}"), || {
        each(&entries(node.run("snapshots", &["--json"])), "name") == names
    });
}

#[test]
fn a_burnt_depot_is_rebuilt_from_s3_with_a_key_that_cannot_delete_and_goes_on_with_changes() {
    let (old, office) = (depot().size_bytes(4 * TIB).start(), HeadOffice::start());
    set_york(&office, &old);
    write_noise(&old.a, 64..72);
    let mut record = Record::written(&old.a, (0..500).chain([4 * TIB / BLOCK - 1]));
    send_to(&office, &old.a).ok();
    let after_first = office.received_bytes();
    record.write(&old.b, [3, 9000]);
    record.trim(&old.b, 100..200);
    let newest = send_to(&office, &old.b).ok();
    assert!(after_first > 8 * MIB && office.received_bytes() - after_first < MIB / 4);
    wait_for_snapshots(&old.a, &["offsite.000002"]);

    let by_depot = ["backup", "prune", YORK, "--keep", "1"];
    assert_mentions(&run(&mut office.at_depot_as("york", &by_depot)).refused(), "denies");
    let first = format!("york/depots/york/sent/backups/{}.json.zst", newest.trim());
    assert_mentions(&office.try_mc(&["rm", &first]).refused(), "denied");
    assert_mentions(&office.backup(&["prune", YORK, "--keep", "1"]).ok(), "kept 1, and removed 1");
    let log = fs::read_to_string(old.b.settings.dir.join("audit.log")).unwrap();
    let keys =
        ["key", "backup-key"].map(|it| fs::read_to_string(old.b.settings.dir.join(it)).unwrap());
    drop(old);

    let new = depot().size_bytes(4 * TIB).start();
    set_york(&office, &new);
    assert_mentions(&send_to(&office, &new.a).refused(), "another volume");
    let restore = ["restore", dir(&new.a), "--from", YORK];
    assert_mentions(&run(&mut office.at_depot(&restore)).refused(), "--yes");
    run(office.at_depot(&restore).arg("--yes")).ok();
    new.assert_level(&record);
    let restored = new.a.settings.dir.join("restored").join(newest.trim());
    let [old_log, settings, target] = ["audit.log", "twinvol.toml", "backup.toml"]
        .map(|it| fs::read_to_string(restored.join(it)).unwrap());
    assert!(log.starts_with(&old_log) && old_log.contains("offsite.000001"), "{old_log}");
    assert!(settings.contains("trusted_keys") && target.contains(YORK));
    assert_eq!(fs::read_dir(&restored).unwrap().count(), 3);
    assert!(
        keys[1].contains("a-secret")
            && !target.contains("a-secret")
            && !settings.contains(keys[0].trim())
    );

    record.write(&new.a, [4, 20_000]);
    record.trim(&new.a, 300..310);
    let before = office.received_bytes();
    let next = send_to(&office, &new.b).ok();
    assert!(office.received_bytes() - before < MIB / 4);
    wait_for_snapshots(&new.a, &["offsite.000003"]);
    office.backup(&["check", YORK]).ok();
    let listed = entries(office.backup(&["list", YORK, "--json"]));
    assert_eq!(Vec::from_iter(listed.iter().map(|it| it["current"] == true)), [false, true]);
    let folder = new.scratch().join("copy");
    office.mc(&["mirror", "hq/depots/york", text(&folder)]);
    let image = restore_by_hand(&folder, next.trim());
    record.assert_in_image(&image);
    assert_equal(&image, &new.a);
}

#[test]
fn a_backup_goes_on_after_either_end_is_killed_and_a_thin_link_breaks_and_sends_little_again() {
    const DATA: u64 = 144;
    let (pair, mut office) = (depot().start(), HeadOffice::start());
    set_york(&office, &pair);
    write_noise(&pair.a, 0..DATA);
    pair.wait_for("connected");
    office.link.queue("rate 400mbit burst 256kb latency 50ms");
    let sender =
        |office: &HeadOffice, node| Process::spawn(office.at_depot(&["backup", "run", dir(node)]));
    let wait_for = |office: &HeadOffice, mebibytes| {
        wait_until("more has arrived", || office.received_bytes() > mebibytes * MIB)
    };
    let first = sender(&office, &pair.a);
    wait_for(&office, 100);
    drop(first);
    pair.a.kill();
    pair.b.wait_for("separated");
    // The other node may have been late, on a busy machine, and the backup be whole.
    let was_whole = !entries(office.backup(&["list", YORK, "--json"])).is_empty();
    assert_eq!(office.backup(&["check", YORK]).succeeded(), was_whole);

    let (mut second, before) = (sender(&office, &pair.b), office.received_bytes() / MIB);
    wait_until("it goes on", || {
        office.received_bytes() / MIB > before + 8 || second.exit_status().is_some()
    });
    office.link.cut();
    let record = Record::written(&pair.b, 60_000..60_100);
    office.link.heal();
    assert!(second.wait(2 * PATIENCE).is_some_and(|it| it.success()));
    assert!(office.received_bytes() < (DATA + 64) * MIB, "{}", office.received_bytes());

    pair.a.start();
    pair.assert_level(&record);
    write_noise(&pair.b, 0..DATA);
    pair.wait_for("connected");
    let (mut third, before) = (sender(&office, &pair.b), office.received_bytes() / MIB);
    wait_for(&office, before + 100);
    office.kill_server();
    office.start_server();
    // It gives up if the server takes too long over its start.
    let has_succeeded = third.wait(2 * PATIENCE).unwrap().success();
    (!has_succeeded).then(|| send_to(&office, &pair.b).ok());
    assert!(office.received_bytes() < (before + DATA + 64) * MIB);

    let new = depot().start();
    run(&mut office.at_depot_as("york", &["restore", dir(&new.a), "--from", YORK, "--yes"])).ok();
    let image = new.scratch().join("restored.img");
    new.a.run("export", &[text(&image)]).ok();
    assert_equal(&image, &pair.b);
}

#[test]
fn a_store_that_refuses_or_is_away_gives_a_clear_error_and_an_alarm_and_stops_no_sale() {
    let (fleet, mut office) = (Fleet::new(), HeadOffice::start());
    let pair = fleet.enlist("york", depot().http());
    let row = || fleet.run(&["status", "--timeout", "30s"]).stdout;
    assert_mentions(&row(), "unset");
    assert_mentions(&send_to(&office, &pair.a).refused(), "twinvol backup set");
    let set = ["backup", "set", dir(&pair.a), "--every", "1s", "--to"];
    assert_mentions(&run(office.at_depot(&set).arg(YORK)).refused(), "no credentials");
    let unaddressed =
        run(office.at_depot_as("york", &set).arg(YORK).env_remove("AWS_ENDPOINT_URL"));
    assert_mentions(&unaddressed.refused(), "no endpoint");
    assert_eq!(office.at_depot(&["backup", "list", YORK]).output().unwrap().status.code(), Some(1));

    write_noise(&pair.a, 100..104);
    let mut record = Record::default();
    let load = Load::start(&pair.a, &record, 0..100);
    office.mc(&["mb", "hq/small"]);
    office.mc(&["quota", "set", "hq/small", "--size", "1MiB"]);
    for (user, target, cause) in [
        ("nobody", YORK, "refuses these credentials"),
        ("york", "s3://depots/hull", "denies"),
        ("office", "s3://absent/york", "no such bucket"),
        ("office", "s3://small/york", "the store is full"),
    ] {
        run(office.at_depot_as(user, &set).arg(target)).ok();
        assert_mentions(&send_to(&office, &pair.a).refused(), cause);
        load.assert_advancing();
    }
    load.finish(&mut record);
    run(office.at_depot_as("york", &set).arg(YORK)).ok();
    let mut wrong = office.at_depot_as("york", &["backup", "run", dir(&pair.a)]);
    assert_mentions(
        &run(wrong.env("AWS_SECRET_ACCESS_KEY", "wrong")).refused(),
        "refuses these credentials",
    );
    office.kill_server();
    let error = send_to(&office, &pair.a).refused();
    assert!(error.contains("unreachable") && !error.contains("Signature"), "{error}");

    pair.a.kill();
    pair.a.start();
    pair.assert_level(&record);
    let health = pair.a.run("health", &[]);
    assert!(health.code == Some(1) && health.stdout.contains("BACKUP_OLD"), "{health:?}");
    let metrics = http_get(&pair.a, "/metrics");
    assert!(
        metrics.contains("id=\"BACKUP_OLD\",level=\"warn\"} 1")
            && metrics.contains("twinvol_backup_age_seconds{")
    );
    ["never", "unreachable"].into_iter().for_each(|it| assert_mentions(&row(), it));

    office.start_server();
    set_york(&office, &pair);
    let name = send_to(&office, &pair.a).ok();
    let status = pair.a.status();
    assert!(
        status["backup"]["newest"] == name.trim()
            && !status["findings"].to_string().contains("BACKUP_OLD")
    );
    wait_until("the fleet shows it", || !row().contains("never"));
    wait_for_snapshots(&pair.a, &["offsite.000001"]);
}

#[test]
fn over_https_a_store_gets_backups_only_if_this_machine_trusts_it() {
    let (pair, mut office) = (depot().start(), HeadOffice::start());
    let authority = office.turn_to_https();
    let as_york = |arguments: &[&str]| {
        run(office.at_depot_as("york", arguments).env("SSL_CERT_FILE", &authority))
    };
    write_noise(&pair.a, 0..20);
    as_york(&["backup", "set", dir(&pair.a), "--to", YORK]).ok();
    assert_mentions(&send_to(&office, &pair.a).refused(), "is not trusted");
    assert!(office.mc(&["find", "hq/depots"]).is_empty());

    as_york(&["backup", "run", dir(&pair.a)]).ok();
    write_noise(&pair.a, 5..6);
    as_york(&["backup", "run", dir(&pair.a)]).ok();
    as_york(&["backup", "check", YORK]).ok();
    let new = depot().start();
    as_york(&["restore", dir(&new.a), "--from", YORK, "--yes"]).ok();
    let image = new.scratch().join("restored.img");
    new.a.run("export", &[text(&image)]).ok();
    assert_equal(&image, &pair.a);
}

#[test]
fn a_mistake_in_the_stores_key_is_named_by_its_line_and_not_quoted() {
    let pair = depot().start();
    set_folder(&pair, &[]);
    let key = "access_key_id = 'york'\nsecret_access_key = hunter2\n";
    fs::write(pair.a.settings.dir.join("backup-key"), key).unwrap();
    let mut command = tied_command(BINARY);
    let refusal =
        run(command.env_remove("AWS_ACCESS_KEY_ID").args(["backup", "run", dir(&pair.a)]))
            .refused();
    assert!(refusal.contains("line 2: ") && !refusal.contains("hunter2"), "{refusal}");
}

#[test]
fn the_first_backup_travels_on_a_disk_and_damage_at_the_store_is_found_and_mended() {
    let (pair, office) = (depot().start(), HeadOffice::start());
    write_noise(&pair.a, 8..12);
    let (disk, _) = set_folder(&pair, &[]);
    let first = send(&pair.a);
    backup(&["unset", dir(&pair.a)]).ok();
    assert!(pair.a.status()["backup"].is_null());
    office.mc(&["mirror", text(&disk), "hq/depots/york"]);
    set_york(&office, &pair);
    let mut record = Record::written(&pair.a, 0..10);
    let second = send_to(&office, &pair.a).ok();
    assert!(office.received_bytes() < MIB / 4);

    let data = disk.join("sent/data").join(&first);
    let pack = fs::read_dir(data)
        .unwrap()
        .flatten()
        .max_by_key(|it| it.metadata().unwrap().len())
        .unwrap();
    let key = format!("hq/depots/york/sent/data/{first}/{}", pack.file_name().display());
    let mut bytes = fs::read(pack.path()).unwrap();
    bytes[1 << 20] ^= 1;
    fs::write(pack.path(), bytes).unwrap();
    record.write(&pair.a, [11]);
    for (step, fault) in
        [(&["cp", text(&pack.path()), &key][..], "is damaged"), (&["rm", &key], "is missing")]
    {
        office.mc(step);
        let error = office.backup(&["check", YORK]).refused();
        assert!(error.contains(fault) && error.contains(second.trim()), "{error}");
        let restore =
            run(&mut office.at_depot(&["restore", dir(&pair.a), "--from", YORK, "--yes"]));
        assert_mentions(&restore.refused(), fault);
        assert_mentions(
            &office.backup(&["prune", YORK, "--keep", "1"]).refused(),
            "nothing was pruned",
        );
        record.assert_on(&pair.a);
    }
    run(&mut office.at_depot(&["backup", "run", dir(&pair.a), "--full"])).ok();
    office.backup(&["prune", YORK, "--keep", "1"]).ok();
    assert_eq!(office.backup(&["check", YORK]).ok().lines().count(), 1);
}

#[test]
fn both_sides_of_a_divergence_and_the_unsettled_copy_outlast_a_prune() {
    let pair = depot().cuttable().start();
    let (folder, url) = set_folder(&pair, &[]);
    let mut of_a = Record::written(&pair.a, 0..50);
    send(&pair.a);
    let mut of_b = of_a.clone();
    pair.separate();
    of_a.write(&pair.a, 0..5);
    let from_a = send_alone(&pair.a);
    assert_mentions(&backup(&["run", dir(&pair.b)]).refused(), "newer than this node's volume");
    of_b.write(&pair.b, 3..8);
    let from_b = send_alone(&pair.b);
    let refusal = pair.a.run("restore", &["--from", &url, "--yes"]).refused();
    assert!(refusal.contains(&from_a) && refusal.contains(&from_b), "{refusal}");

    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.wait_for("connected");
    send(&pair.b);
    of_a.write(&pair.a, [60]);
    let last = send(&pair.a);
    backup(&["prune", &url, "--keep", "1"]).ok();
    let listed = list(&url);
    assert_eq!(each(&listed, "name"), [&from_b, &last]);
    let copies =
        Vec::from_iter(listed.iter().flat_map(|it| it["copies"].as_array().unwrap().clone()));
    let [copy] = each(&copies, "name")[..] else { panic!("{listed:?}") };
    assert!(copy.ends_with(copy_id(&copy_of(&pair.a, "b"))));
    of_b.assert_in_image(&restore_by_hand(&folder, &from_b));
    of_b.assert_in_image(&restore_by_hand(&folder, copy));
    wait_for_snapshots(&pair.a, &["offsite.000005"]);

    let new = depot().start();
    new.a.run("restore", &["--from", &url, "--yes"]).ok();
    of_a.assert_on(&new.a);
    new.a.run("restore", &["--from", &url, "--backup", copy, "--yes"]).ok();
    of_b.assert_on(&new.a);
}

/// U220.
#[test]
fn a_cut_off_nodes_idle_backups_do_not_stand_in_for_those_of_the_node_that_sells() {
    let pair = depot().cuttable().start();
    let (folder, url) = set_folder(&pair, &[]);
    let mut record = Record::written(&pair.a, 0..10);
    pair.assert_level(&record);
    pair.separate();
    record.write(&pair.b, 5..20);
    let idle = send_alone(&pair.a);
    let mut schedule = tied_command(BINARY);
    schedule.args(["backup", "schedule", dir(&pair.b)]);
    let _on_b = Process::spawn(schedule);
    let counted = || pair.b.status()["backup"]["newest"].as_str().map(String::from);
    wait_until("b has taken its turn", || counted().is_some());
    let newest = counted().unwrap();
    assert_eq!(each(&list(&url), "name"), [&idle, &newest]);
    record.assert_in_image(&restore_by_hand(&folder, &newest));
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "newer than this node's volume");
}

/// U221.
#[test]
fn a_restore_decides_against_no_backup_that_is_sent_after_it() {
    let pair = depot().cuttable().start();
    let (_, url) = set_folder(&pair, &[]);
    let mut record = Record::written(&pair.a, 0..10);
    send(&pair.a);
    Record::written(&pair.a, [0]);
    pair.wait_for("connected");
    pair.a.run("restore", &["--from", &url, "--yes"]).ok();
    pair.assert_level(&record);
    pair.separate();
    record.write(&pair.b, 5..20);
    let from_b = send_alone(&pair.b);
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "newer than this node's volume");
    Record::written(&pair.a, [30]);
    let from_a = send_alone(&pair.a);
    let current = Vec::from_iter(list(&url).into_iter().filter(|it| it["current"] == true));
    assert_eq!(each(&current, "name"), [&from_b, &from_a]);
}

#[test]
fn the_schedule_sends_each_backup_once_from_whichever_node_is_up_while_head_office_prunes() {
    let pair = depot().start();
    let (folder, url) = set_folder(&pair, &["--every", "1s"]);
    write_noise(&pair.a, 8..12);
    let mut record = Record::written(&pair.a, 0..10);
    pair.wait_for("connected");
    let [on_a, _on_b] = pair.nodes().map(|node| {
        let mut command = tied_command(BINARY);
        command.args(["backup", "schedule", dir(node)]);
        Process::spawn(command)
    });
    let number = |entry: &Value| entry["name"].as_str().unwrap()[..6].parse::<u64>().unwrap();
    let newest = || list(&url).last().map_or(0, number);
    wait_until("there are three", || newest() >= 3);
    let listed = list(&url);
    let sent: u64 = listed.iter().map(|it| it["sent_bytes"].as_u64().unwrap()).sum();
    assert!(
        sent < 5 * MIB && listed.windows(2).all(|it| it[1]["base"] == it[0]["name"]),
        "{listed:?}"
    );

    drop(on_a);
    pair.a.kill();
    record.write(&pair.b, 5..20);
    let before = newest();
    wait_until("b goes on", || {
        backup(&["prune", &url, "--keep", "2"]).ok();
        newest() >= before + 3
    });
    backup(&["unset", dir(&pair.b)]).ok();
    backup(&["check", &url]).ok();
    let last = list(&url).pop().unwrap();
    assert!(last["node"] == "b" && last["sent_bytes"].as_u64().unwrap() < MIB, "{last}");
    record.assert_in_image(&restore_by_hand(&folder, last["name"].as_str().unwrap()));
}

#[test]
fn a_released_snapshot_a_grown_volume_and_an_older_restore_need_no_full_backup() {
    let pair = depot().size_bytes(64 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    write_noise(&pair.a, 8..12);
    let mut record = Record::written(&pair.a, 0..50);
    let (first, at_first) = (send(&pair.a), record.clone());
    pair.a.run("snapshot", &["offsite.7"]).ok();
    pair.a.run("release", &["offsite.000001", "--yes"]).ok();
    record.trim(&pair.a, 10..20);
    record.write(&pair.a, [0, 15, 70]);
    assert_equal(&restore_by_hand(&folder, &send(&pair.a)), &pair.a);
    pair.wait_for("connected");
    pair.a.run("grow", &["128MiB"]).ok();
    record.write(&pair.a, [1, 30_000]);
    assert_equal(&restore_by_hand(&folder, &send(&pair.b)), &pair.a);
    let small = depot().size_bytes(64 * MIB).start();
    assert_mentions(&small.a.run("restore", &["--from", &url, "--yes"]).refused(), "twinvol grow");

    pair.a.run("restore", &["--from", &url, "--backup", &first, "--yes"]).ok();
    at_first.assert_on(&pair.a);
    assert_equal(&restore_by_hand(&folder, &send(&pair.a)), &pair.a);
    let listed = list(&url);
    assert!(listed[1..].iter().all(|it| it["sent_bytes"].as_u64().unwrap() < MIB), "{listed:?}");
    record.assert_in_image(&restore_by_hand(
        &folder,
        listed[3]["copies"][0]["name"].as_str().unwrap(),
    ));
    wait_for_snapshots(&pair.a, &["offsite.7", "offsite.000004"]);
    backup(&["check", &url]).ok();
}

#[test]
fn a_folder_that_is_full_or_not_mounted_is_a_clear_error() {
    let (pair, disk) = (depot().start(), Mount::in_memory(8 * MIB));
    let url = format!("file://{}", text(&disk.join("york")));
    backup(&["set", dir(&pair.a), "--to", &url]).ok();
    write_noise(&pair.a, 0..12);
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "no space left");
    assert_eq!(list(&url), Vec::<Value>::new());
    fs::remove_dir_all(disk.join("york")).unwrap();
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "mounted");
    assert!(!disk.join("york").exists());
}

/// U372.
#[test]
fn a_store_whose_disk_fills_is_not_called_unreachable_and_takes_the_rest_once_it_has_room() {
    let disk = Mount::in_memory(128 * MIB);
    let (pair, office) = (depot().start(), HeadOffice::start_in(&disk.join("")));
    set_york(&office, &pair);
    write_noise(&pair.a, 0..48);
    fs::write(disk.join("ballast"), vec![1; 112 << 20]).unwrap();
    assert_mentions(&send_to(&office, &pair.a).refused(), " room");
    fs::remove_file(disk.join("ballast")).unwrap();
    send_to(&office, &pair.a).ok();
    office.backup(&["check", YORK]).ok();
}

/// U370. It has no hard links, and no rename that spares what is there.
#[test]
fn the_first_backup_fits_a_disk_with_exfat() {
    let pair = depot().start();
    write_noise(&pair.a, 0..2);
    pair.wait_for("connected");
    let steps = r#"mkdir usb; truncate -s 100M stick; mkfs.exfat stick; disk=$(losetup -f --show stick)
        trap "umount -l usb; losetup -d $disk" EXIT
        mount.exfat-fuse $disk usb; to=file://$PWD/usb/york
        "$0" backup set "$1" --to "$to"; "$0" backup run "$1"; "$0" backup run "$1"
        "$0" backup prune "$to" --keep 1; cp -r usb/york york
        echo >usb/york/kept/lock; ! "$0" backup prune "$to" --keep 1"#;
    let shell = ["-ec", steps, BINARY, dir(&pair.a)];
    run(tied_command("bash").args(shell).current_dir(pair.scratch())).ok();
    let folder = pair.scratch().join("york");
    let listed = list(&format!("file://{}", text(&folder)));
    assert_equal(&restore_by_hand(&folder, each(&listed, "name")[0]), &pair.a);
}

/// MinIO cannot demand that a write creates, so this is the manual's other way.
#[test]
fn with_versioning_the_depots_key_destroys_nothing_and_twinvol_overwrites_nothing() {
    let (pair, office) = (depot().start(), HeadOffice::start());
    office.mc(&["version", "enable", "hq/depots"]);
    set_york(&office, &pair);
    let mut name = String::new();
    for block in 0..3 {
        Record::written(&pair.a, [block]);
        name = send_to(&office, &pair.a).ok();
        office.backup(&["prune", YORK, "--keep", "1"]).ok();
    }
    // Only the lock's holder gets past a write that must create.
    let junk = pair.a.config_file();
    office.mc(&["cp", text(&junk), "hq/depots/york/kept/lock"]);
    assert_mentions(&office.backup(&["prune", YORK, "--keep", "1"]).refused(), "--unlock");
    office.backup(&["prune", YORK, "--keep", "1", "--unlock"]).ok();

    let last = send_to(&office, &pair.a).ok();
    let record = format!("depots/york/sent/backups/{}.json.zst", last.trim());
    let forged = format!("york/depots/york/kept/backups/{}.000009.json.zst", name.trim());
    office.try_mc(&["cp", text(&junk), &forged]).refused();
    office.mc(&["cp", text(&junk), &format!("york/{record}")]);
    office.try_mc(&["rm", "--versions", "--force", &format!("york/{record}")]).refused();
    assert_mentions(&office.backup(&["check", YORK]).refused(), "is damaged");
    office.mc(&["undo", &format!("hq/{record}")]);
    assert_eq!(office.backup(&["check", YORK]).ok().lines().count(), 2);
}

#[test]
fn two_nodes_that_are_asked_at_once_send_the_data_once() {
    let (pair, office) = (depot().start(), HeadOffice::start());
    set_york(&office, &pair);
    for round in 1..=4 {
        write_noise(&pair.a, 0..8);
        pair.wait_for("connected");
        let senders =
            pair.nodes().map(|it| Process::spawn(office.at_depot(&["backup", "run", dir(it)])));
        assert!(senders.map(|mut it| it.wait(PATIENCE).unwrap().success()) == [true; 2]);
        assert!((round * 8 * MIB..round * 9 * MIB).contains(&office.received_bytes()));
    }
}

/// U371. The one pack takes longer than a node that sends nothing is waited for.
#[test]
fn a_node_that_keeps_to_its_limit_is_not_taken_for_stalled() {
    let (pair, office) = (depot().start(), HeadOffice::start());
    for node in pair.nodes() {
        let set = ["backup", "set", dir(node), "--to", YORK, "--limit", "100KiB"];
        run(&mut office.at_depot_as("york", &set)).ok();
    }
    write_noise(&pair.a, 0..2);
    pair.wait_for("connected");
    let senders =
        pair.nodes().map(|it| Process::spawn(office.at_depot(&["backup", "run", dir(it)])));
    assert!(senders.map(|mut it| it.wait(4 * PATIENCE).unwrap().success()) == [true; 2]);
    assert!(office.received_bytes() < 5 * MIB / 2, "{}", office.received_bytes());
}

/// U551. No pack is whole before the time for which a node that sends nothing is waited for.
#[test]
fn a_node_on_a_thin_link_is_not_taken_for_stalled_without_a_limit() {
    let (pair, office) = (depot().start(), HeadOffice::start());
    set_york(&office, &pair);
    write_noise(&pair.a, 0..3);
    pair.wait_for("connected");
    office.link.queue("rate 1mbit burst 16kb latency 200ms");
    let senders =
        pair.nodes().map(|it| Process::spawn(office.at_depot(&["backup", "run", dir(it)])));
    assert!(senders.map(|mut it| it.wait(4 * PATIENCE).unwrap().success()) == [true; 2]);
    assert!(office.received_bytes() < 4 * MIB, "{}", office.received_bytes());
}

/// U551. The first sender stands still for so long that the other goes on, and then wakes.
#[test]
fn a_sender_that_has_been_replaced_leaves_the_rest_to_the_other_node() {
    const DATA: u64 = 200;
    let (pair, office) = (depot().start(), HeadOffice::start());
    set_york(&office, &pair);
    write_noise(&pair.a, 0..DATA);
    pair.wait_for("connected");
    office.link.queue("rate 200mbit burst 256kb latency 50ms");
    let sender = |node| Process::spawn(office.at_depot(&["backup", "run", dir(node)]));
    let signal = |it: &Process, name| _ = tool("kill", &[name, &it.id().to_string()]);
    let first = sender(&pair.a);
    wait_until("it has begun", || office.received_bytes() > MIB);
    signal(&first, "-STOP");
    let second = sender(&pair.b);
    let claims = || office.mc(&["find", "hq/depots", "--path", "*.claims/*"]);
    wait_until("b has claimed it", || !claims().is_empty());
    signal(&first, "-CONT");
    assert!([first, second].map(|mut it| it.wait(4 * PATIENCE).unwrap().success()) == [true; 2]);
    assert!(office.received_bytes() < (DATA + 64) * MIB, "{}", office.received_bytes());
    office.backup(&["check", YORK]).ok();
}

/// U550. The first block is written again as it was, which used to shift every pack.
#[test]
fn a_backup_whose_base_loses_its_snapshot_midway_goes_on_and_sends_little_again() {
    const DATA: u64 = 160;
    let (pair, office) = (depot().start(), HeadOffice::start());
    set_york(&office, &pair);
    pair.a.client().write(0, &[7; 4096]).unwrap();
    send_to(&office, &pair.a).ok();
    pair.a.client().write(0, &[7; 4096]).unwrap();
    write_noise(&pair.a, 1..1 + DATA);
    pair.wait_for("connected");
    office.link.queue("rate 400mbit burst 256kb latency 50ms");
    let mut sender = Process::spawn(office.at_depot(&["backup", "run", dir(&pair.a)]));
    wait_until("most has arrived", || office.received_bytes() > 90 * MIB);
    pair.a.run("release", &["offsite.000001", "--yes"]).ok();
    drop(sender);
    sender = Process::spawn(office.at_depot(&["backup", "run", dir(&pair.a)]));
    assert!(sender.wait(2 * PATIENCE).is_some_and(|it| it.success()));
    assert!(office.received_bytes() < (DATA + 64) * MIB, "{}", office.received_bytes());
    office.backup(&["check", YORK]).ok();
}

#[test]
fn a_run_whose_base_is_released_under_it_needs_no_second_try() {
    let pair = depot().start();
    let (folder, url) = set_folder(&pair, &["--limit", "40MiB"]);
    write_noise(&pair.a, 0..1);
    send(&pair.a);
    write_noise(&pair.a, 1..121);
    let mut sender = tied_command(BINARY);
    sender.args(["backup", "run", dir(&pair.a)]);
    let mut sender = Process::spawn(sender);
    wait_until("it has begun", || folder.join("sent/data").read_dir().unwrap().count() == 2);
    pair.a.run("release", &["offsite.000001", "--yes"]).ok();
    assert!(sender.wait(PATIENCE).is_some_and(|it| it.success()));
    assert_equal(&restore_by_hand(&folder, each(&list(&url), "name")[1]), &pair.a);
}

#[test]
fn a_block_that_neither_disk_can_read_gives_no_backup_until_it_is_written_again() {
    let pair = depot().start();
    let (folder, url) = set_folder(&pair, &[]);
    let mut record = Record::written(&pair.a, 0..8);
    pair.wait_for("connected");
    pair.nodes().into_iter().for_each(Node::stop);
    pair.nodes().into_iter().for_each(|node| rot(node, &record, 3));
    pair.start();
    pair.wait_for("connected");
    assert_mentions(&backup(&["run", dir(&pair.a)]).refused(), "unreadable");
    assert_eq!(list(&url), Vec::<Value>::new());
    record.write(&pair.a, [3]);
    record.assert_in_image(&restore_by_hand(&folder, &send(&pair.a)));
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_eq!(fs::read_dir(folder.join("sent/begun")).unwrap().count(), 1);
}

/// Never make this archive again: it stands for what users have stored. It has a merged backup, and
/// one on top of that with a trim.
#[test]
fn a_backup_of_format_1_is_checked_restored_continued_and_pruned() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    let archive =
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/incidents/old_formats/backup-1.tar.gz");
    tool("tar", &["-xf", archive, "-C", text(&folder)]);
    assert_eq!(backup(&["check", &url]).ok().lines().count(), 2);
    pair.a.run("restore", &["--from", &url, "--yes"]).ok();
    let wanted = [1, 2, 0, 3, 0].map(|byte| [byte; 4096]).concat();
    assert_eq!(pair.a.client().read(0, 5 * 4096).unwrap(), wanted);
    assert_equal(&restore_by_hand(&folder, each(&list(&url), "name")[1]), &pair.a);
    let last = send(&pair.a);
    assert_eq!(list(&url)[2]["sent_bytes"], 0);
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_equal(&restore_by_hand(&folder, &last), &pair.a);
}
