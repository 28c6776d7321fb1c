//! A node as a service: what it tells systemd, which these tests play, and whose its files are.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{MetadataExt, chown, symlink};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::io::ioctl_fionbio;
use tempfile::TempDir;
use twinvol_rig::nbd::Address;
use twinvol_rig::{Node, PATIENCE, Process, Settings, Side, wait_until};

use crate::support::*;

const WATCHDOG: Duration = Duration::from_secs(1);

struct Systemd {
    socket: UnixDatagram,
    path: PathBuf,
    _scratch: TempDir,
}

impl Systemd {
    fn new() -> Systemd {
        let scratch = TempDir::with_prefix("twinvol-notify-").unwrap();
        let path = scratch.path().join("notify");
        Systemd { socket: UnixDatagram::bind(&path).unwrap(), path, _scratch: scratch }
    }

    fn serve(&self, node: &Node) -> Command {
        let mut command = node.twinvol("serve");
        command.env("NOTIFY_SOCKET", &self.path);
        command.env("WATCHDOG_USEC", WATCHDOG.as_micros().to_string());
        command
    }

    fn hear(&self, limit: Duration) -> Option<String> {
        let mut message = [0; 256];
        self.socket.set_read_timeout(Some(limit)).unwrap();
        let length = self.socket.recv(&mut message).ok()?;
        Some(String::from_utf8_lossy(&message[..length]).into())
    }

    /// Returns the first message with this line.
    #[track_caller]
    fn wait_for(&self, line: &str) -> String {
        let start = Instant::now();
        while let Some(message) = self.hear(PATIENCE).filter(|_| start.elapsed() < PATIENCE) {
            if message.lines().any(|said| said == line) {
                return message;
            }
        }
        panic!("the daemon never said {line}");
    }
}

#[test]
fn a_node_is_ready_without_its_peer_and_says_its_state_and_that_it_stops() {
    let pair = depot().config("peer_search = '1h'").init();
    let systemd = Systemd::new();
    let mut daemon = Process::spawn(systemd.serve(&pair.a));
    assert_eq!(systemd.hear(PATIENCE).unwrap(), "STATUS=opening the store");
    assert_mentions(&systemd.wait_for("READY=1"), "status=joining");
    // Ready means that whatever starts next finds the node there.
    assert_eq!(pair.a.state(), "joining");

    pair.b.start();
    systemd.wait_for("STATUS=connected");
    daemon.terminate();
    systemd.wait_for("STOPPING=1");
    assert!(daemon.wait(PATIENCE).unwrap().success());
}

#[test]
fn the_watchdog_starves_when_only_the_event_loop_is_stuck() {
    let pair = depot().init();
    let systemd = Systemd::new();
    let mut daemon = Process::spawn(systemd.serve(&pair.a));
    for _ in 0..10 {
        systemd.wait_for("WATCHDOG=1");
    }

    daemon.with_main_thread_stuck(|| {
        wait_until("the beats stop", || systemd.hear(2 * WATCHDOG).is_none());
        // The other threads live on: the control socket's refuses nonsense by itself.
        let mut control = UnixStream::connect(pair.a.settings.dir.join("control")).unwrap();
        control.set_read_timeout(Some(PATIENCE)).unwrap();
        control.write_all(b"nonsense\n").unwrap();
        assert_mentions(&io::read_to_string(control).unwrap(), "did not understand");
    });
    systemd.wait_for("WATCHDOG=1");
}

fn serve_with_a_stuck_log(node: &twinvol_rig::Node, log: OwnedFd) -> Process {
    let mut log = File::from(log);
    ioctl_fionbio(&log, true).unwrap();
    while log.write(b"\n").is_ok() {}
    ioctl_fionbio(&log, false).unwrap();
    let mut serve = node.twinvol("serve");
    serve.stderr(log);
    Process::spawn(serve)
}

#[test]
fn a_daemon_that_is_slow_to_end_does_not_make_its_sockets_again() {
    let (pair, (_reader, log)) = (depot().init(), io::pipe().unwrap());
    let mut daemon = serve_with_a_stuck_log(&pair.a, log.into());
    pair.b.start();
    pair.b.wait_for("connected");
    daemon.terminate();
    assert!(daemon.wait(PATIENCE).unwrap().success());
    assert!(!pair.a.settings.dir.join("control").exists(), "it has made its socket again");
}

/// `log` is the daemon's standard error, and `reader` its other end.
fn ride_out_a_stuck_log(mut reader: impl Read, log: OwnedFd) {
    let pair = depot().init();
    let mut daemon = serve_with_a_stuck_log(&pair.a, log);

    pair.b.start();
    pair.b.wait_for("connected");
    let mut record = Record::written(&pair.a, 0..100);
    pair.b.kill();
    record.write(&pair.a, 50..150);
    pair.b.start();
    pair.assert_level(&record);

    // The reader comes back only once the node has stopped, and still gets every line, in order.
    daemon.terminate();
    wait_until("it has stopped", || !pair.a.settings.dir.join("control").exists());
    let mut text = String::new();
    reader.read_to_string(&mut text).unwrap();
    let lines = ["listening on", " mirroring\n", " writing alone", " level with", " stopped\n"];
    let rest = lines.iter().try_fold(&text[..], |rest, line| Some(rest.split_once(line)?.1));
    assert!(rest.is_some(), "{}", text.trim());
    assert!(daemon.wait(PATIENCE).unwrap().success());
}

#[test]
fn a_journal_that_is_not_reading_stalls_no_write_and_loses_no_line() {
    let (journal, log) = UnixStream::pair().unwrap();
    ride_out_a_stuck_log(journal, log.into());
}

#[test]
fn a_full_pipe_stalls_no_write_and_loses_no_line() {
    let (reader, log) = io::pipe().unwrap();
    ride_out_a_stuck_log(reader, log.into());
}

#[test]
fn a_systemd_that_is_not_reading_stalls_no_write_and_still_hears_that_the_node_is_ready() {
    let pair = depot().init();
    let systemd = Systemd::new();
    // One sender's own buffer may fill before the queue does.
    let fill = || {
        let other = UnixDatagram::unbound().unwrap();
        other.set_nonblocking(true).unwrap();
        (0..).take_while(|_| other.send_to(b"NOISE=1", &systemd.path).is_ok()).count()
    };
    while fill() > 0 {}

    let mut serve = systemd.serve(&pair.a);
    serve.env_remove("WATCHDOG_USEC");
    let _daemon = Process::spawn(serve);
    pair.b.start();
    pair.b.wait_for("connected");
    pair.a.client().write(0, b"a sale").unwrap();
    wait_until("both are connected", || pair.a.state() == "connected");
    systemd.wait_for("READY=1");
}

/// Or a mount of the volume could wait for the daemon, while that waits for the mount's dirty pages.
#[test]
fn the_daemon_locks_its_code_and_stays_out_of_writeback_if_it_may() {
    const CAP_SYS_RESOURCE: u64 = 1 << 24;
    // PF_MEMALLOC_NOIO and PF_LOCAL_THROTTLE.
    const IO_FLUSHER: u64 = 0x18_0000;
    let unit = include_str!("../../packaging/twinvol@.service");
    for line in ["AmbientCapabilities=CAP_SYS_RESOURCE", "LimitMEMLOCK=64M", "MemorySwapMax=0"] {
        assert!(unit.lines().any(|it| it == line), "the unit lacks {line}");
    }
    let pair = depot().start();
    let process = PathBuf::from(format!("/proc/{}", pair.a.pid().unwrap()));
    let status = fs::read_to_string(process.join("status")).unwrap();
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
    assert_ne!(field("VmLck:"), "0 kB", "none of its code is locked");

    // A container may withhold it even from root.
    let may = u64::from_str_radix(field("CapEff:"), 16).unwrap() & CAP_SYS_RESOURCE != 0;
    for thread in fs::read_dir(process.join("task")).unwrap().flatten() {
        let Ok(stat) = fs::read_to_string(thread.path().join("stat")) else { continue };
        let flags = stat.rsplit_once(") ").unwrap().1.split(' ').nth(6).unwrap();
        assert_eq!(flags.parse::<u64>().unwrap() & IO_FLUSHER == IO_FLUSHER, may, "{stat}");
    }
}

/// A field of `stat`, by its number in proc(5).
fn stat_field(task: &Path, number: usize) -> Option<u64> {
    let stat = fs::read_to_string(task.join("stat")).ok()?;
    stat.rsplit_once(") ")?.1.split(' ').nth(number - 3)?.parse().ok()
}

fn anonymous_bytes(process: &Path) -> u64 {
    let status = fs::read_to_string(process.join("status")).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("RssAnon:")?.strip_suffix("kB"));
    kib.unwrap().trim().parse::<u64>().unwrap() << 10
}

fn resident_kib(process: &Path) -> u64 {
    let sums = fs::read_to_string(process.join("smaps_rollup")).unwrap();
    let kib = sums.lines().find_map(|line| line.strip_prefix("Rss:")?.strip_suffix("kB"));
    kib.unwrap().trim().parse().unwrap()
}

/// How many pages the kernel has taken up in order to move them, on the whole machine.
fn moved_pages() -> u64 {
    let counts = fs::read_to_string("/proc/vmstat").unwrap();
    let counts = counts.lines().filter_map(|line| line.split_once(' '));
    let moves =
        counts.filter(|(name, _)| *name == "compact_isolated" || name.starts_with("pgmigrate_"));
    moves.map(|(_, count)| count.parse::<u64>().unwrap()).sum()
}

/// On a machine that is short of memory, each new page can wait for seconds.
#[test]
fn a_busy_node_asks_the_kernel_for_no_new_memory_and_is_small_again_once_its_client_has_gone() {
    const MINOR_FAULTS: usize = 10;
    let (pair, systemd) = (depot().init(), Systemd::new());
    let daemon = Process::spawn(systemd.serve(&pair.a));
    pair.b.start();
    pair.b.wait_for("connected");
    let process = PathBuf::from(format!("/proc/{}", daemon.id()));
    let mut client = pair.a.client();
    wait_until("it has its pool", || {
        let is_filling = |task: fs::DirEntry| {
            fs::read_to_string(task.path().join("comm")).is_ok_and(|it| it == "pool\n")
        };
        anonymous_bytes(&process) > 128 * MIB
            && !fs::read_dir(process.join("task")).unwrap().flatten().any(is_filling)
    });
    let moved = moved_pages();
    client.write(0, &[1; 4096]).unwrap();
    let (resident, before) = (resident_kib(&process), stat_field(&process, MINOR_FAULTS).unwrap());
    client.write(0, &vec![2; 32 << 20]).unwrap();
    let faults = stat_field(&process, MINOR_FAULTS).unwrap() - before;
    // Touching a page while the kernel moves it counts as a fault too, but takes no memory.
    // Those are single pages. Many would be memory that was taken and given back.
    let (moved, grown) = (moved_pages() - moved, resident_kib(&process).saturating_sub(resident));
    assert!(
        faults == 0 || (faults <= moved.min(8) && grown == 0),
        "{faults} page faults, {grown} KiB more, and the machine has moved {moved} pages"
    );

    client.disconnect().unwrap();
    wait_until("it is small", || anonymous_bytes(&process) < 16 * MIB);
}

#[test]
fn the_threads_of_a_write_may_use_the_kernels_reserve_while_there_is_a_client_on_this_machine() {
    const PRIORITY: usize = 40;
    let unit = include_str!("../../packaging/twinvol@.service");
    assert!(unit.contains("\nLimitRTPRIO=1\n") && !unit.contains("RestrictRealtime"));
    // A container may withhold it even from root.
    let may = twinvol_rig::run(Command::new("chrt").args(["--rr", "1", "true"])).succeeded();
    let (pair, systemd) = (depot().init(), Systemd::new());
    let daemon = Process::spawn(systemd.serve(&pair.a));
    pair.b.start();
    pair.b.wait_for("connected");
    let real_time_threads = || {
        let tasks = fs::read_dir(format!("/proc/{}/task", daemon.id())).unwrap().flatten();
        let tasks = tasks.map(|task| task.path()).filter(|it| stat_field(it, PRIORITY) == Some(1));
        String::from_iter(tasks.filter_map(|task| fs::read_to_string(task.join("comm")).ok()))
    };
    assert_eq!(real_time_threads(), "");

    let mut client = pair.a.client();
    wait_until("they have the priority", || {
        client.write(0, &[1; 4096]).unwrap();
        let names = real_time_threads();
        let has = |name| names.contains(name);
        !may || (["twinvol\n", "memo\n", "memo-sync\n"].into_iter().all(has)
            && (has("iou-wrk") || has("disk")))
    });
    assert!(!real_time_threads().contains("control"));
    // With no class of its own it would have the real-time one at the disk too (U341).
    let class = twinvol_rig::run(Command::new("ionice").arg(format!("--pid={}", daemon.id())));
    assert!(class.stdout.starts_with("best-effort"), "{}", class.stdout);
    client.disconnect().unwrap();
    wait_until("they have given it up", || real_time_threads().is_empty());
}

/// A node in a directory that, like /var/lib/twinvol, belongs to the service's user.
fn node_in(home: &Path, name: &str, like: &Node) -> Node {
    chown(home, Some(NOBODY), Some(NOBODY)).unwrap();
    let nbd = Address::Unix(home.join("nbd"));
    Node::new(Settings { dir: home.join(name), nbd, ..like.settings.clone() })
}

#[track_caller]
fn assert_all_nobodys(node: &Node) {
    let others = tool("find", &[text(&node.settings.dir), "!", "-uid", &NOBODY.to_string()]);
    assert_eq!(others, "");
}

#[test]
fn root_makes_and_runs_a_node_as_the_user_whose_directory_holds_it() {
    let (pair, home) = (depot().init(), TempDir::with_prefix("twinvol-home-").unwrap());
    let node = node_in(home.path(), "depot", &pair.a);
    pair.b.trust(&node.init());
    node.trust(pair.key(Side::B));
    assert_all_nobodys(&node);

    // A new disk, and a start by hand with sudo.
    fs::remove_dir_all(data_dir(&node)).unwrap();
    node.start();
    pair.b.start();
    node.wait_for("connected");
    node.stop();
    assert_all_nobodys(&node);

    chown(data_dir(&node), Some(0), Some(0)).unwrap();
    assert_mentions(&node.run("serve", &[]).refused(), "chown -r nobody:");
}

#[test]
fn root_hands_over_a_fresh_mount_point_but_nothing_that_a_link_leads_to() {
    let (pair, home) = (depot().init(), TempDir::with_prefix("twinvol-home-").unwrap());
    let mounted = node_in(home.path(), "mounted", &pair.a);
    fs::create_dir(&mounted.settings.dir).unwrap();
    mounted.init();
    assert_all_nobodys(&mounted);

    let roots = TempDir::with_prefix("twinvol-roots-").unwrap();
    let linked = node_in(home.path(), "linked", &pair.a);
    symlink(roots.path(), &linked.settings.dir).unwrap();
    linked.init();
    assert_eq!(roots.path().metadata().unwrap().uid(), 0);
}
