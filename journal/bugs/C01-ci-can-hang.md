# C1: CI can hang, and a killed run breaks the next

Status: fixed
Found by: the review of fd06d48.

## How it showed

One run of CI was still going after 90 minutes, where it takes 15. That work is gone, so why it hung is not known. The review found one way that fits, and two in which a killed run breaks the next.

## Cause

- A drill that is killed with its children waits for ever for a disk that it serves itself. Two tests called `sfdisk`, which syncs the whole machine, and so would wait for that drill.
- `mkfs.btrfs` gave up at the dead mounts of a killed run, and `apt` at an installation that was killed.
- No test had a time limit.

A fifth of busy runs also failed on a bug of the product, which is part of L24.

## Fix

The drill's disk asks the kernel to abort a request after 180 s, which takes Linux 6.14. `sfdisk` gets `--no-tell-kernel`, `mkfs.btrfs` sees no mounts, and `need-packages` finishes an interrupted installation.
`make test` runs each test in a process of its own, with no retries, and ends it by name after 6 minutes, or 15 for simulations, drills and storms. All tests together get 60 minutes. `.ci/run` gives up after 80, and prints what is running.

## Tests

A planted endless loop failed by name after 360 s. With the deadline of `.ci/run` set to one minute, the run ended and listed that test's process.
A drill that was killed with its children ended by itself after 193 s.

## Cost

`make test` needs `cargo-nextest`, and installs it if it is missing. A killed run still leaves its files in `$TMPDIR`.
