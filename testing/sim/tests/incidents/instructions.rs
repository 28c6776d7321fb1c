//! Counts all the work of a call, however busy the machine is. Virtual machines seldom have counters for that.

use std::panic::{AssertUnwindSafe, catch_unwind};

use nix::sys::ptrace;
use nix::sys::signal::{Signal, raise};
use nix::sys::wait::{WaitStatus, waitpid};
use nix::unistd::{ForkResult, fork};

/// Steps through `work` in a copy of this process, so it has no effect here. It must take no lock.
pub(crate) fn instructions(work: impl FnOnce()) -> u64 {
    #[allow(unsafe_code)]
    // SAFETY: the child runs only `work`, whose allocations come from this thread's own heap, and then kills itself.
    let ForkResult::Parent { child } = (unsafe { fork() }).unwrap() else {
        let is_traced = ptrace::traceme().and_then(|()| raise(Signal::SIGSTOP)).is_ok();
        if is_traced && catch_unwind(AssertUnwindSafe(work)).is_ok() {
            let _ = raise(Signal::SIGKILL);
        }
        std::process::abort()
    };
    let mut count = 0;
    loop {
        match waitpid(child, None).unwrap() {
            WaitStatus::Stopped(_, Signal::SIGSTOP | Signal::SIGTRAP) => count += 1,
            WaitStatus::Signaled(_, Signal::SIGKILL, _) => return count,
            other => {
                let _ = ptrace::kill(child);
                panic!("the work has failed, or cannot be traced: {other:?}");
            }
        }
        ptrace::step(child, None).unwrap();
    }
}
