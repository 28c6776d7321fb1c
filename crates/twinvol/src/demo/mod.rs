//! `twinvol demo`: a day at a depot, on two real daemons, without root.
//!
//! It uses only what an operator has, the command line and NBD, and checks each thing it says.

mod depot;
mod fibre;
mod sales;
mod screen;
mod story;

use std::io::{self, BufRead};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use depot::Depot;
use screen::Screen;

/// With `keep`, the pair then runs on until a signal. The link lives in this process, so the demo
/// stays in the foreground, where it can go on cutting and healing it.
pub(crate) fn run(keep: bool) -> Result<()> {
    let interrupt = Interrupt::catch()?;
    let screen = Screen::new(interrupt.clone());
    let depot = Depot::open(interrupt.clone())?;
    if let Err(error) = story::tell(&depot, &screen, keep) {
        // Ctrl-C reaches the daemons too, so any error after it is only its echo.
        interrupt.check()?;
        return Err(error.context(format!("the demo failed\n\n{}", depot.logs())));
    }
    if keep {
        invite(&depot, &screen)?;
        while interrupt.sleep(Duration::from_secs(1)).is_ok() {}
    }
    Ok(())
}

fn invite(depot: &Depot, screen: &Screen) -> Result<()> {
    screen.chapter("Your turn")?;
    for server in depot.servers() {
        screen.line(&format!("{:<7}{}", server.name, server.uri))?;
        screen.line(&format!("{:<7}http://{}/", "", server.http))?;
    }
    let [north, south] = depot.servers();
    let (twinvol, dir) = (depot.program().display(), north.dir.display());
    screen.line("")?;
    screen.line("In another terminal, try:")?;
    for command in [
        format!("{twinvol} status {dir}"),
        format!("{twinvol} copies {dir}"),
        format!("qemu-io -f raw -c 'write -P 42 1G 1M' '{}'", north.uri),
        format!("qemu-io -f raw -c 'read -P 42 1G 1M' '{}'", south.uri),
    ] {
        screen.line(&format!("  {command}"))?;
    }
    screen.line("")?;
    screen.line(
        "Here, Enter cuts the link or mends it. Ctrl-C stops the pair and removes its files.",
    )?;

    let (fibre, screen) = (depot.fibre.clone(), screen.clone());
    thread::spawn(move || {
        for (_, cut) in
            io::stdin().lock().lines().map_while(Result::ok).zip([true, false].iter().cycle())
        {
            fibre.set_cut(*cut);
            let _ = screen.line(if *cut { "The link is cut." } else { "The link is mended." });
        }
    });
    Ok(())
}

/// Turns a signal into an error at the next wait, so that the daemons and files are cleaned up.
#[derive(Clone)]
struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    fn catch() -> io::Result<Interrupt> {
        let caught = Arc::default();
        for signal in [SIGHUP, SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, Arc::clone(&caught))?;
        }
        Ok(Interrupt(caught))
    }

    fn check(&self) -> Result<()> {
        ensure!(!self.0.load(Ordering::Relaxed), "interrupted");
        Ok(())
    }

    fn sleep(&self, time: Duration) -> Result<()> {
        const SLICES: u32 = 10;
        for _ in 0..SLICES {
            self.check()?;
            thread::sleep(time / SLICES);
        }
        Ok(())
    }
}
