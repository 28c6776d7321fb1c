//! What the README, the guide and the service's unit say, taken from those files and tried.

use std::fs::{self, File};
use std::os::unix::fs::{PermissionsExt, symlink};
use std::path::Path;

use tempfile::TempDir;
use twinvol_rig::{Output, run, tied_command};

use crate::support::*;

const README: &str = include_str!("../../../../README.md");
const GUIDE: &str = include_str!("../../../../docs/guide.md");
const RUNBOOK: &str = include_str!("../../../../docs/runbook.md");
const UNIT: &str = include_str!("../../../../packaging/twinvol@.service");

#[track_caller]
fn between<'a>(text: &'a str, before: &str, after: &str) -> &'a str {
    let found = text.split_once(before).and_then(|(_, rest)| rest.split_once(after));
    found.unwrap_or_else(|| panic!("nothing between {before:?} and {after:?}")).0
}

fn data_disks_fstab_line() -> String {
    format!("LABEL={}\n", between(GUIDE, "echo 'LABEL=", "'"))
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
    wait_for_turn();
    let (disk, scratch) = (Mount::small(16 * MIB), TempDir::with_prefix("twinvol-bare-").unwrap());
    let may_start = |data: &Path, in_fstab: &Path| {
        let (usual, fstab) = ("/var/lib/twinvol/depot/data", scratch.path().join("fstab"));
        fs::write(&fstab, data_disks_fstab_line().replace(usual, text(in_fstab))).unwrap();
        let check = between(UNIT, "\nExecStartPre=", "\n").replace("$$", "$");
        let check = check.replace("%i", "depot").replace(usual, text(data));
        run(tied_command("sh").args(["-c", &check]).env("LIBMOUNT_FSTAB", fstab)).succeeded()
    };
    let mounted = disk.join("").components().collect::<std::path::PathBuf>();
    assert!(!may_start(scratch.path(), scratch.path()));
    assert!(may_start(&mounted, &mounted));
    assert!(may_start(scratch.path(), &mounted), "a node needs no disk of its own");
}

/// Runs commands with a `sudo` that changes nothing, and a `systemctl` that only says its words.
fn as_operator(commands: &str) -> Output {
    let stand_ins = TempDir::with_prefix("twinvol-stand-ins-").unwrap();
    symlink("/usr/bin/env", stand_ins.path().join("sudo")).unwrap();
    symlink("/bin/echo", stand_ins.path().join("systemctl")).unwrap();
    let path = format!("{}:/usr/bin:/bin", text(stand_ins.path()));
    run(tied_command("sh").args(["-c", commands]).env("PATH", path))
}

/// Systemd would detach the client although the unmount had failed, and call that a success.
#[test]
fn a_planned_move_does_not_detach_a_file_system_that_is_in_use() {
    wait_for_turn();
    let in_guide = between(between(GUIDE, "## Moving to the other node", "b$"), "a$ ", "\n");
    let in_runbook = between(RUNBOOK, "disconnect the NBD client: `", "`");
    for command in [in_guide, in_runbook] {
        let mount = Mount::small(16 * MIB);
        let user = File::create(mount.join("open")).unwrap();
        let refused = as_operator(&command.replace("/srv/depot", text(&mount.join(""))));
        assert!(!refused.succeeded() && refused.stdout.is_empty(), "{refused:?}");
        drop(user);
        assert_eq!(as_operator(&command.replace("umount", "true")).ok(), "stop nbd@nbd0\n");
    }
}

/// As when a node is stopped or upgraded under a mount that cannot be unmounted.
#[test]
fn a_closed_file_reaches_the_volume_before_the_client_is_detached() {
    wait_for_turn();
    let scratch = TempDir::with_prefix("twinvol-detach-").unwrap();
    let [image, as_detached] = ["image", "as-detached"].map(|name| scratch.path().join(name));
    File::create(&image).unwrap().set_len(32 * MIB).unwrap();
    Mount::format(&image);
    let mount = Mount::new(&image);
    let device = tool("losetup", &["-n", "-O", "NAME", "-j", text(&image)]);
    fs::write(mount.join("sale"), "a sale").unwrap();

    let print = between(GUIDE, "service.d /srv/depot\n    both$ ", " |\n");
    let drop_in = as_operator(print).ok();
    let steps = drop_in.lines().filter_map(|line| line.strip_prefix("ExecStop="));
    for step in steps.take_while(|step| !step.contains("nbd-client")) {
        let step = step.trim_start_matches('-').replace("/dev/nbd0", device.trim());
        as_operator(&step.replace("/srv/depot", text(&mount.join("")))).ok();
    }
    fs::copy(&image, &as_detached).unwrap();
    assert_eq!(fs::read(Mount::new(&as_detached).join("sale")).unwrap(), b"a sale");
}
