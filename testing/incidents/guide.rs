//! What the README, the guide and the service's unit say, taken from those files and tried.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;

use serde_json::json;
use tempfile::TempDir;
use twinvol_rig::{Node, PATIENCE, Pair, Settings, Side, run, tied_command, wait_until};

use crate::missing_mount::serve_b_with_fstab;
use crate::support::*;

const README: &str = include_str!("../../README.md");
const GUIDE: &str = include_str!("../../docs/guide.md");
const RUNBOOK: &str = include_str!("../../docs/runbook.md");
const UNIT: &str = include_str!("../../packaging/twinvol@.service");

#[track_caller]
fn between<'a>(text: &'a str, before: &str, after: &str) -> &'a str {
    let found = text.split_once(before).and_then(|(_, rest)| rest.split_once(after));
    found.unwrap_or_else(|| panic!("nothing between {before:?} and {after:?}")).0
}

fn data_disks_fstab_line() -> String {
    format!("LABEL={}\n", between(GUIDE, "echo 'LABEL=", "'"))
}

#[test]
fn every_link_in_the_documents_leads_somewhere_and_every_cited_test_exists() {
    tool(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/check-documents"), &[]);
}

#[test]
fn the_readmes_example_opens_the_volume_to_no_other_user() {
    let scratch = TempDir::with_prefix("twinvol-readme-").unwrap();
    let dir = scratch.path().join("depot");
    let init = between(README, "a$ twinvol init ", "#").replace("/srv/depot", text(&dir));
    run(tied_command("sh").args(["-c", &format!("{BINARY} init {init}")])).ok();
    let settings = fs::read_to_string(dir.join("twinvol.toml")).unwrap();
    assert!(settings.contains(&format!("nbd = \"unix:{}/", text(&dir))), "{settings}");
    assert_eq!(dir.metadata().unwrap().permissions().mode() & 0o077, 0);
}

/// Systemd stops a mount whose device has gone, and with it whatever requires that mount.
#[test]
fn systemd_waits_for_the_data_disk_but_does_not_stop_the_node_with_it() {
    // A hyphen in the name is escaped in the mount's unit, and not in the service's.
    for (volume, escaped) in [("depot", "depot"), ("north-depot", r"north\x2ddepot")] {
        let scratch = TempDir::with_prefix("twinvol-units-").unwrap();
        let (units, fstab) = (text(scratch.path()), scratch.path().join("fstab"));
        fs::write(&fstab, data_disks_fstab_line().replace("depot", volume)).unwrap();
        let mut generate = tied_command("/lib/systemd/system-generators/systemd-fstab-generator");
        generate.args([units; 3]).env("SYSTEMD_FSTAB", fstab).env("SYSTEMD_PROC_CMDLINE", "");
        run(generate.env("container", ""));
        let unit = UNIT.replace("/usr/bin/twinvol", BINARY);
        fs::write(scratch.path().join("twinvol@.service"), unit).unwrap();

        let (service, mount) =
            (format!("twinvol@{volume}.service"), format!("var-lib-twinvol-{escaped}-data.mount"));
        let mut verify = tied_command("systemd-analyze");
        verify.args(["verify", "--man=no", &mount, &service]).env("SYSTEMD_LOG_LEVEL", "debug");
        let dump = run(verify.env("SYSTEMD_UNIT_PATH", format!("{units}:"))).stdout;
        let (_, dump) = dump.split_once(&format!("Unit {service}:")).expect("it dumps the service");
        let has = |relation| dump.contains(&format!("\t{relation}: {mount}"));
        assert!(has("After"), "{dump}");
        assert!(!["Requires", "BindsTo", "PartOf", "StopPropagatedFrom"].into_iter().any(has));
    }
}

#[test]
fn the_service_does_not_start_on_the_bare_mount_point_of_its_data_disk() {
    let pair = Servers::start(depot());
    pair.b.stop();
    let may_start = |dir: &Path, in_fstab: &Path| {
        let line = data_disks_fstab_line().replace("/var/lib/twinvol/depot", text(in_fstab));
        let _only_fstab_may_tell = fs::remove_file(dir.join("data-mount"));
        let mut daemon = serve_b_with_fstab(&pair, &line).arg(dir).spawn().unwrap();
        wait_until("the daemon answers or exits", || {
            pair.b.try_status().is_some() || daemon.try_wait().unwrap().is_some()
        });
        let runs = daemon.try_wait().unwrap().is_none();
        if runs {
            tool("kill", &[&daemon.id().to_string()]);
        }
        daemon.wait().unwrap();
        runs
    };
    let (dir, link) = (&pair.b.settings.dir, &pair.scratch().join("link"));
    std::os::unix::fs::symlink(dir, link).unwrap();
    assert!(may_start(dir, dir));
    pair.data_disk(Side::B).unmount().unwrap();
    assert!(!may_start(dir, dir));
    assert!(!may_start(link, link));
    assert!(may_start(dir, pair.scratch()), "a node needs no disk of its own");
}

/// Leaves `b` nothing but its data disk, as on a new server.
fn lose_bs_server(pair: &Pair) {
    pair.b.kill();
    for file in
        pair.b.files().into_iter().filter(|file| file.is_file() || file.ends_with("control"))
    {
        fs::remove_file(file).unwrap();
    }
}

/// Types the guide's commands from the first after the mount up to `status`, and returns the last one.
fn follow_the_guide_for_a_new_server(pair: &Pair) -> String {
    let section = between(GUIDE, "\n## A new server with the old data disk", "\n## ");
    assert!(!section.contains("mkfs"));
    let (section, b) = (section.replace("\\\n", ""), &pair.b.settings);
    let owner = b.dir.metadata().unwrap().uid();
    let mut lines =
        Vec::from_iter(section.lines().filter_map(|it| it.trim().split_once("$ sudo ")));
    let (_, last) = lines.pop().unwrap();
    let (mut key_of_a, mut key_of_b) = (String::new(), String::new());
    for (prompt, line) in lines.into_iter().filter(|(_, line)| !line.contains("mount --mkdir")) {
        let node = if prompt == "a" { &pair.a } else { &pair.b };
        if line.starts_with("systemctl enable --now") {
            b.config.iter().for_each(|toml| node.configure(toml));
            node.start();
            continue;
        }
        let command = (line.replace("/var/lib/twinvol/depot", "depot"))
            .replace("-user twinvol", &format!("-uid {owner}"))
            .replace("twinvol:", &format!("{owner}:{owner}"))
            .replace("100GiB", &b.size_bytes.to_string())
            .replace("0.0.0.0:7788", &b.listen)
            .replace("a.example:7788", &b.peer)
            .replace("unix:/run/twinvol/depot.sock", &b.nbd.to_string())
            .replace("OLD_KEY_OF_B", pair.key(Side::B))
            .replace("KEY_OF_A", key_of_a.trim())
            .replace("KEY_OF_B", key_of_b.trim())
            .replacen(" depot", &format!(" {}", text(&node.settings.dir)), 1);
        let command =
            command.strip_prefix("twinvol ").map(|it| format!("{BINARY} {it}")).unwrap_or(command);
        let output = run(node.command("sh").args(["-c", &command]));
        if line.starts_with("twinvol init") {
            assert_mentions(&output.stderr, "is kept");
            key_of_b = output.ok();
        } else if line.starts_with("twinvol key") {
            key_of_a = output.ok();
        } else {
            output.ok();
        }
    }
    last.to_owned()
}

#[test]
fn the_guide_brings_the_lone_sales_of_a_sound_data_disk_back_on_a_new_server() {
    for has_other_owner in [false, true] {
        let pair = Servers::start(depot());
        let mut record = Record::written(&pair.a, 0..100);
        pair.separate();
        record.write(&pair.b, 50..150);
        lose_bs_server(&pair);
        if has_other_owner {
            tool("chown", &["-R", &NOBODY.to_string(), text(&data_dir(&pair.b))]);
        }
        for command in ["serve", "status"] {
            assert_mentions(&pair.b.run(command, &[]).refused(), "`twinvol init`, which keeps");
        }

        assert_eq!(follow_the_guide_for_a_new_server(&pair), "twinvol accept depot");
        pair.rejoin("connected");
        pair.assert_level(&record);
        assert_critical(&pair.b, "MEMO_LOST");
        pair.nodes().iter().for_each(|node| assert_eq!(node.status()["losses"], json!([])));
        pair.b.run("accept", &["--yes"]).ok();
        pair.b.wait_until("no ERR is left", PATIENCE, |status| status["health"] != "err");
    }
}

#[test]
fn the_guide_brings_both_versions_back_on_a_new_server_if_the_other_node_has_sold_too() {
    let pair = Servers::start(depot());
    Record::written(&pair.a, 0..100);
    pair.separate();
    let on_b = Record::written(&pair.b, 50..150);
    lose_bs_server(&pair);
    let on_a = Record::written(&pair.a, 100..200);

    follow_the_guide_for_a_new_server(&pair);
    pair.rejoin("diverged");
    resolve(&pair.a, "a", &[]).ok();
    pair.assert_level(&on_a);
    on_b.assert_in(&mut open_copy(&pair.a, &copy_of(&pair.a, "b")), "the copy");
}

#[test]
fn init_changes_nothing_on_an_old_data_disk_and_refuses_that_of_another_node() {
    let pair = depot().start();
    Record::written(&pair.b, 0..100);
    lose_bs_server(&pair);
    let listing = || {
        let format = "%p %s %T@ %C@\n";
        tool("find", &[text(&data_dir(&pair.b)), "-printf", format])
    };
    let (before, b) = (listing(), &pair.b.settings);
    for wrong in [
        Settings { name: "a".into(), ..b.clone() },
        Settings { volume: "other".into(), ..b.clone() },
        Settings { size_bytes: b.size_bytes / 2, ..b.clone() },
    ] {
        let refusal = Node::new(wrong).try_init().refused();
        assert_mentions(&refusal, "do not erase");
        assert_mentions(&refusal, "node b of volume depot");
    }
    pair.b.try_init().ok();
    assert_eq!(listing(), before);
}

#[test]
fn the_runbook_leads_back_from_the_loss_of_the_settings_alone() {
    let pair = depot().start();
    pair.a.stop();
    let record = Record::written(&pair.b, 0..100);
    pair.b.stop();
    let (file, b) = (pair.b.config_file(), &pair.b.settings);
    fs::remove_file(&file).unwrap();
    let refusal = pair.b.try_init().refused();
    assert!(RUNBOOK.contains(&format!("### {}\n", between(&refusal, "under \"", "\""))));

    fs::copy(pair.a.config_file(), file).unwrap();
    let Settings { listen, peer, nbd, .. } = b;
    pair.b.configure(&format!(
        "node = 'b'\nlisten = '{listen}'\npeer = '{peer}'\nnbd = '{nbd}'\ntrusted_keys = []"
    ));
    pair.b.trust(pair.key(Side::A));
    pair.start();
    pair.assert_level(&record);
}

/// N175: only the memo knows of the sales that went with the disk.
#[test]
fn init_keeps_a_memo_beside_an_empty_data_disk_and_the_loss_is_reported() {
    let pair = depot().start();
    Record::written(&pair.a, 0..100);
    pair.a.stop();
    Record::written(&pair.b, 0..100);
    pair.b.stop();
    let (file, dir) = (pair.b.config_file(), &pair.b.settings.dir);
    let settings = fs::read(&file).unwrap();
    fs::remove_file(&file).unwrap();
    fs::remove_dir_all(data_dir(&pair.b)).unwrap();
    fs::create_dir(data_dir(&pair.b)).unwrap();

    let records = || ["memo", "audit.log", "key"].map(|name| fs::read(dir.join(name)).ok());
    let before = records();
    let init = pair.b.try_init();
    assert!(records() == before, "init has changed the node's records");
    assert_mentions(&init.refused(), "the settings are lost");

    fs::write(file, settings).unwrap();
    pair.start();
    pair.wait_for("connected");
    pair.nodes().iter().for_each(|node| assert_critical(node, "WRITES_LOST"));
}

#[test]
fn a_node_that_is_made_again_goes_on_with_an_audit_log_that_was_left() {
    let pair = depot().start();
    let record = Record::written(&pair.a, 0..100);
    pair.b.stop();
    let log = pair.b.settings.dir.join("audit.log");
    let before = fs::read(&log).unwrap();
    assert!(!before.is_empty());
    pair.b.wipe();
    fs::write(&log, &before).unwrap();

    pair.a.trust(&pair.b.init());
    pair.b.trust(pair.key(Side::A));
    pair.b.start();
    pair.assert_level(&record);
    pair.b.stop();
    let after = fs::read(&log).unwrap();
    assert!(after.len() > before.len() && after.starts_with(&before));
}
