//! What a prune must keep, whoever has made the backups, and what head office makes of a thief's objects.

use std::os::unix::fs::{PermissionsExt, chown};
use std::time::{Duration, SystemTime};

use super::*;

/// Block `at` is all `at + 1`, for each of these.
fn assert_has_only(image: &Path, blocks: &[u8]) {
    let wanted = (0..8).flat_map(|at| [if blocks.contains(&at) { at + 1 } else { 0 }; 4096]);
    assert!(fs::read(image).unwrap()[..8 * 4096] == Vec::from_iter(wanted), "{image:?}");
}

/// Q43.
#[test]
fn a_backup_whose_data_a_restore_or_an_import_has_replaced_outlasts_a_prune() {
    for imports in [false, true] {
        let pair = depot().size_bytes(16 * MIB).start();
        let (folder, url) = set_folder(&pair, &[]);
        let mut record = Record::written(&pair.a, 0..5);
        let first = send(&pair.a);
        record.write(&pair.a, 3..8);
        let replaced = send(&pair.a);
        match imports {
            true => pair.a.run("import", &[text(&restore_by_hand(&folder, &first)), "--yes"]).ok(),
            false => pair.a.run("restore", &["--from", &url, "--backup", &first, "--yes"]).ok(),
        };
        pair.wait_for("connected");
        let last = send(&pair.b);
        backup(&["prune", &url, "--keep", "1"]).ok();
        assert_eq!(each(&list(&url), "name"), [&replaced, &last]);
        assert_eq!(current(&url), [last]);
        record.assert_in_image(&restore_by_hand(&folder, &replaced));
    }
}

/// Q43.
#[test]
fn a_restored_backup_is_not_followed_once_the_volume_has_gone_back() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (_, url) = set_folder(&pair, &[]);
    Record::written(&pair.a, 0..5);
    let restored = send(&pair.a);
    let new = depot().size_bytes(16 * MIB).start();
    Record::written(&new.a, [9]);
    new.wait_for("connected");
    new.a.run("snapshot", &["before"]).ok();
    new.a.run("restore", &["--from", &url, "--yes"]).ok();
    new.wait_for("connected");
    go_back(&new, "before");
    backup(&["set", dir(&new.a), "--to", &url]).ok();
    let last = send(&new.a);
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_eq!(each(&list(&url), "name"), [&restored, &last]);
}

/// Never make this archive again. That build restored backup 3, and then sent 5 as if that had the data of 4.
/// It has pruned once, and was killed in a second prune as it began to delete data.
#[test]
fn what_829a8b69_has_sent_and_pruned_is_checked_restored_and_pruned() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    let archives = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/incidents/old_formats");
    tool("tar", &["-xf", &format!("{archives}/backup-829a8b69.tar.gz"), "-C", text(&folder)]);
    let contents: [&[u8]; 5] =
        [&[0, 1, 2], &[0, 1, 2, 3], &[0, 1, 2], &[0, 1, 2, 4], &[0, 1, 2, 4, 5]];
    let assert_whole = || {
        let listed = list(&url);
        assert_eq!(backup(&["check", &url]).ok().lines().count(), listed.len());
        let numbers = each(&listed, "name").into_iter().map(|name| {
            let number: usize = name[..6].parse().unwrap();
            assert_has_only(&restore_by_hand(&folder, name), contents[number - 3]);
            number
        });
        Vec::from_iter(numbers)
    };
    assert_eq!(assert_whole(), [3, 4, 5, 6, 7]);
    backup(&["prune", &url, "--keep", "1", "--unlock"]).ok();
    let kept = assert_whole();
    assert!(kept.starts_with(&[4]) && kept.ends_with(&[7]) && kept.len() < 4, "{kept:?}");
    let data = fs::read_dir(folder.join("sent/data")).unwrap().flatten();
    assert!(data.into_iter().all(|it| !text(&it.path()).contains("/000002-")));
    // Nor does backup 4 rest on the ledger alone.
    fs::remove_dir_all(folder.join("kept/ledger")).unwrap();
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert!(assert_whole().starts_with(&[4]));

    pair.a.run("restore", &["--from", &url, "--yes"]).ok();
    let last = send(&pair.a);
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_has_only(&restore_by_hand(&folder, &last), contents[4]);
    assert_eq!(current(&url), [last]);
}

/// Q45.
#[test]
fn the_recipe_runs_nothing_that_a_backup_holds_and_reads_nothing_beyond_it() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, _) = set_folder(&pair, &[]);
    Record::written(&pair.a, [0]);
    let real = load(&folder.join(format!("sent/backups/{}.json.zst", send(&pair.a))));
    save(&folder.join("sent/data/evil.zst"), "zero kind[$(touch${IFS}ran)] 1\n");
    save(&pair.scratch().join("outside.zst"), "zero 0 1\n");
    let refuses = |pack: &str, base: Option<&str>| {
        let mut record = real.clone();
        (record["layer"], record["base"]) = ("sent/data/layer.zst".into(), base.into());
        save(&folder.join("sent/data/layer.zst"), json!({"packs": [{"data": pack}]}));
        save(&folder.join("sent/backups/000002-x.json.zst"), record);
        let image = pair.scratch().join(format!("{}.img", fastrand::u64(..)));
        let recipe = ["-c", HeadOffice::manuals("bash"), "restore.sh", "000002-x", text(&image)];
        let is_refused = !run(tied_command("bash").args(recipe).current_dir(&folder)).succeeded();
        is_refused && !folder.join("ran").exists()
    };
    fs::copy(pair.scratch().join("outside.zst"), folder.join("sent/data/sound.zst")).unwrap();
    assert!(!refuses("sent/data/sound.zst", None));
    assert!(refuses("sent/data/sound.zst", Some("000002-x")));
    assert!(refuses("sent/data/evil.zst", None) && refuses("sent/../../outside.zst", None));
    std::os::unix::fs::symlink(pair.scratch(), folder.join("sent/link")).unwrap();
    assert!(refuses("sent/link/outside.zst", None));
}

/// Q50. On this stack, a recipe that called itself for each layer died before the hundredth.
#[test]
fn the_recipe_needs_no_more_stack_for_a_long_chain() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, _) = set_folder(&pair, &[]);
    let sales = Record::written(&pair.a, 0..3);
    send(&pair.a);
    let path = |name: &str| folder.join(format!("sent/backups/{name}.json.zst"));
    let mut name = send(&pair.a);
    let mut record = load(&path(&name));
    for number in 3..=110 {
        record["base"] = std::mem::replace(&mut name, format!("{number:06}-x")).into();
        save(&path(&name), &record);
    }
    let image = pair.scratch().join("depot.img");
    let recipe = ["bash", "-c", HeadOffice::manuals("bash"), "restore.sh", &name, text(&image)];
    let mut command = tied_command("prlimit");
    command.arg("--stack=131072").args(recipe).current_dir(&folder);
    command.env_clear().env("PATH", std::env::var_os("PATH").unwrap());
    assert!(Process::spawn(command).wait(8 * PATIENCE).is_some_and(|it| it.success()));
    sales.assert_in_image(&image);
}

/// Q49.
#[test]
fn root_prunes_as_the_user_who_sends() {
    const NOBODY: u32 = 65534;
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    for block in 0..2 {
        Record::written(&pair.a, [block]);
        send(&pair.a);
    }
    tool("chown", &["-R", &format!("{NOBODY}:{NOBODY}"), text(&folder.join("sent"))]);
    chown(&folder, None, Some(NOBODY)).unwrap();
    fs::set_permissions(&folder, PermissionsExt::from_mode(0o775)).unwrap();
    fs::set_permissions(pair.scratch(), PermissionsExt::from_mode(0o755)).unwrap();
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_eq!(tool("find", &[text(&folder.join("kept")), "-user", "root"]), "");

    // Q238. As root's prune left it with an earlier build.
    tool("chown", &["-R", "root", text(&folder.join("kept"))]);
    backup(&["prune", &url, "--keep", "1"]).ok();
    assert_eq!(tool("find", &[text(&folder.join("kept")), "-group", "root"]), "");
}

/// Q50.
#[test]
fn damaged_settings_condemn_no_volume() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    let names = [0, 1, 2].map(|block| (Record::written(&pair.a, [block]), send(&pair.a)).1);
    let record = load(&folder.join(format!("sent/backups/{}.json.zst", names[0])));
    let settings =
        record["files"].as_array().unwrap().iter().find(|it| it["name"] == "twinvol.toml");
    fs::write(folder.join(settings.unwrap()["pieces"][0].as_str().unwrap()), "rot").unwrap();
    let said = backup(&["check", &url]).refused();
    assert!(said.contains("have a whole volume") && !said.contains("cannot be restored"), "{said}");
    assert_mentions(&backup(&["prune", &url, "--keep", "2"]).refused(), "--full");
    let full = backup(&["run", dir(&pair.a), "--full"]).ok();
    backup(&["prune", &url, "--keep", "2"]).ok();
    assert_eq!(each(&list(&url), "name"), [&names[2], full.trim()]);
}

/// Q370.
#[test]
fn the_backup_from_which_a_burnt_depot_was_rebuilt_outlasts_a_prune() {
    let old = depot().size_bytes(16 * MIB).start();
    let (_, url) = set_folder(&old, &[]);
    Record::written(&old.a, 0..5);
    send(&old.a);
    Record::written(&old.a, 5..8);
    let restored = send(&old.a);
    let new = depot().size_bytes(16 * MIB).start();
    new.a.run("restore", &["--from", &url, "--yes"]).ok();
    backup(&["set", dir(&new.a), "--to", &url]).ok();
    send(&new.a);
    let last = send(&new.a);
    for _ in 0..2 {
        backup(&["prune", &url, "--keep", "1"]).ok();
        assert_eq!(each(&list(&url), "name"), [&restored, &last]);
    }
}

/// Q372.
#[test]
fn a_restore_does_not_pass_over_the_newest_backup_whose_record_is_missing() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    Record::written(&pair.a, 0..5);
    let first = send(&pair.a);
    Record::written(&pair.a, 5..8);
    let newest = send(&pair.a);
    fs::remove_file(folder.join(format!("sent/backups/{newest}.json.zst"))).unwrap();
    assert_mentions(&pair.a.run("restore", &["--from", &url, "--yes"]).refused(), &newest);
    pair.a.run("restore", &["--from", &url, "--backup", &first, "--yes"]).ok();
}

/// Q376 and Q396. An earlier build sends no receipt.
#[test]
fn a_missing_record_without_a_receipt_stops_a_restore_and_fails_a_later_check() {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    let [first, newest] = [0, 1].map(|block| (Record::written(&pair.a, [block]), send(&pair.a)).1);
    fs::remove_file(folder.join(format!("sent/backups/{newest}.json.zst"))).unwrap();
    fs::remove_dir_all(folder.join(format!("sent/data/{newest}.claims"))).unwrap();
    assert_mentions(&pair.a.run("restore", &["--from", &url, "--yes"]).refused(), &newest);
    backup(&["check", &url]).ok();

    let then = SystemTime::now() - Duration::from_secs(2 * 3600);
    for object in fs::read_dir(folder.join(format!("sent/data/{newest}"))).unwrap() {
        fs::File::open(object.unwrap().path()).unwrap().set_modified(then).unwrap();
    }
    assert_mentions(&backup(&["check", &url]).refused(), &format!("--drop {newest}"));
    backup(&["prune", &url, "--keep", "1", "--drop", &newest]).ok();
    backup(&["check", &url]).ok();
    assert_eq!(current(&url), [first]);
}

/// A restore after a backup's record was damaged, and a write in a cut has begun a new generation.
fn restore_after_a_damaged_record(imports: bool) -> (twinvol_rig::Output, String) {
    let pair = depot().size_bytes(16 * MIB).start();
    let (folder, url) = set_folder(&pair, &[]);
    let first = (Record::written(&pair.a, [0]), send(&pair.a)).1;
    let lost = (Record::written(&pair.a, [1]), send(&pair.a)).1;
    fs::write(folder.join(format!("sent/backups/{lost}.json.zst")), "rot").unwrap();
    if imports {
        pair.a.run("import", &[text(&restore_by_hand(&folder, &first)), "--yes"]).ok();
        pair.wait_for("connected");
    }
    pair.b.stop();
    pair.a.wait_for("separated");
    Record::written(&pair.a, [2]);
    pair.b.start();
    pair.wait_for("connected");
    backup(&["run", dir(&pair.a), "--full"]).ok();

    let new = depot().size_bytes(16 * MIB).start();
    let restored = new.a.run("restore", &["--from", &url, "--yes"]);
    if restored.succeeded() {
        let image = new.scratch().join("restored.img");
        new.a.run("export", &[text(&image)]).ok();
        assert_equal(&image, &pair.a);
    }
    (restored, lost)
}

#[test]
fn a_restore_does_not_take_the_backup_after_a_damaged_record_and_an_import() {
    let (restored, lost) = restore_after_a_damaged_record(true);
    assert_mentions(&restored.refused(), &lost);
}

/// The rest of Q392.
#[test]
#[should_panic(expected = "it asks for a name")]
fn a_restore_takes_the_backup_after_a_damaged_record_and_a_cut() {
    let (restored, lost) = restore_after_a_damaged_record(false);
    assert!(restored.succeeded() || !restored.stderr.contains(&lost), "it asks for a name");
    restored.ok();
}
