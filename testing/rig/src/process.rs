//! Child processes that cannot outlive their owner.

use std::ffi::OsStr;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::Duration;
use std::{fs, io};

use nix::sys::ptrace;
use nix::sys::signal::{Signal, kill};
use nix::sys::wait::waitpid;
use nix::unistd::Pid;

use crate::PATIENCE;

/// A command that the kernel kills when the thread that spawned it ends. On a bare machine,
/// without util-linux, it is an ordinary command.
pub fn tied_command(program: impl AsRef<OsStr>) -> Command {
    static CAN_TIE: LazyLock<bool> =
        LazyLock::new(|| Command::new("setpriv").arg("--version").output().is_ok());
    let mut command = Command::new(if *CAN_TIE { "setpriv".as_ref() } else { program.as_ref() });
    if *CAN_TIE {
        command.args(["--pdeathsig", "KILL", "--"]).arg(program);
    }
    command.stdin(Stdio::null());
    command
}

/// Runs a command to its end, whatever its exit status.
#[track_caller]
pub fn run(command: &mut Command) -> Output {
    match command.output() {
        Ok(output) => Output {
            command: format!("{command:?}"),
            code: output.status.code(),
            stdout: String::from_utf8_lossy(&output.stdout).into(),
            stderr: String::from_utf8_lossy(&output.stderr).into(),
        },
        Err(error) => panic!("cannot run {command:?}: {error}"),
    }
}

#[derive(Debug)]
pub struct Output {
    pub command: String,
    /// `None` if a signal ended it.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Output {
    pub fn succeeded(&self) -> bool {
        self.code == Some(0)
    }

    /// The standard output of a command that must have succeeded.
    #[track_caller]
    pub fn ok(self) -> String {
        self.expect_code(0);
        self.stdout
    }

    #[track_caller]
    pub fn json(self) -> serde_json::Value {
        let stdout = self.ok();
        serde_json::from_str(&stdout).unwrap_or_else(|error| panic!("{error} in {stdout}"))
    }

    /// The standard error of a command that must have failed with status 1.
    #[track_caller]
    pub fn refused(self) -> String {
        self.expect_code(1);
        self.stderr
    }

    #[track_caller]
    fn expect_code(&self, wanted: i32) {
        let Output { command, code, stdout, stderr } = self;
        assert!(*code == Some(wanted), "{command} gave {code:?}, not {wanted}\n{stdout}{stderr}");
    }
}

type Spawn = (Command, mpsc::Sender<io::Result<Child>>);

/// The parent-death signal follows the parent *thread*, so one that never ends does the spawning.
static SPAWNER: LazyLock<mpsc::Sender<Spawn>> = LazyLock::new(|| {
    let (sender, requests) = mpsc::channel::<Spawn>();
    thread::spawn(move || {
        for (mut command, reply) in requests {
            reply.send(command.spawn()).expect("the caller waits for its child");
        }
    });
    sender
});

/// A background process, killed when dropped.
#[derive(Debug)]
pub struct Process(Child);

impl Process {
    /// A [`tied_command`] started here lives at most as long as this program.
    #[track_caller]
    pub fn spawn(command: Command) -> Process {
        let description = format!("{command:?}");
        let (reply, child) = mpsc::channel();
        SPAWNER.send((command, reply)).expect("the spawner never ends");
        let child = child.recv().expect("the spawner always replies");
        Process(child.unwrap_or_else(|error| panic!("cannot start {description}: {error}")))
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().expect("the child is ours to wait for")
    }

    pub fn wait(&mut self, limit: Duration) -> Option<ExitStatus> {
        crate::within(limit, || self.exit_status().is_some());
        self.exit_status()
    }

    /// SIGSTOP, and a bounded wait. Says whether it was still running, and every thread has stopped.
    #[must_use]
    pub fn pause(&mut self) -> bool {
        self.begin_pause().is_some_and(wait_until_stopped)
    }

    /// Returns the id to wait for, unless it has ended.
    pub(crate) fn begin_pause(&mut self) -> Option<u32> {
        self.signal(Signal::SIGSTOP);
        self.exit_status().is_none().then(|| self.id())
    }

    /// Holds the main thread alone, as a debugger would, while `meanwhile` runs. The others run on.
    #[track_caller]
    pub fn with_main_thread_stuck(&mut self, meanwhile: impl FnOnce()) {
        let main = Pid::from_raw(self.id().cast_signed());
        ptrace::seize(main, ptrace::Options::empty()).expect("root may trace its child");
        ptrace::interrupt(main).expect("it is being traced");
        waitpid(main, None).expect("it stops for its tracer");
        meanwhile();
        ptrace::detach(main, None).expect("it is still stopped");
    }

    pub fn resume(&mut self) {
        self.signal(Signal::SIGCONT);
    }

    pub fn terminate(&mut self) {
        self.signal(Signal::SIGTERM);
    }

    /// Sends SIGKILL without waiting, which a process stuck on a hung disk would make endless.
    pub fn kill(&mut self) {
        self.signal(Signal::SIGKILL);
    }

    fn signal(&mut self, signal: Signal) {
        // Once a child has been reaped, its id may belong to a stranger.
        if self.exit_status().is_none() {
            kill(Pid::from_raw(self.id().cast_signed()), signal).expect("the child is ours");
        }
    }
}

/// Says whether every thread stopped within [`PATIENCE`]; one that is stuck on a hung disk never
/// does. SIGSTOP goes to one thread, and the others work on until that one gets a core.
pub(crate) fn wait_until_stopped(pid: u32) -> bool {
    // The kernel's io_uring workers are listed as threads, but run none of the program.
    let is_still = |stat: String| [") T ", ") Z ", "(iou-"].iter().any(|sign| stat.contains(sign));
    let has_stopped = || {
        let mut threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        threads
            .all(|thread| fs::read_to_string(thread.path().join("stat")).ok().is_none_or(is_still))
    };
    crate::within_polling(PATIENCE, Duration::from_micros(200), has_stopped)
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_paused_process_has_stopped_by_the_time_that_pause_returns() {
        let mut command = tied_command("sleep");
        command.arg("600");
        let mut process = Process::spawn(command);
        for _ in 0..200 {
            assert!(process.pause());
            let status = fs::read_to_string(format!("/proc/{}/status", process.id())).unwrap();
            assert!(status.contains("State:\tT"), "{status}");
            process.resume();
        }
    }
}
