//! Incidents at a depot, played out on real processes with real clients, firewalls and file
//! systems. They cover the I/O layer that the simulator replaces, and know twinvol only from
//! outside. They need root; `make test` sees to that, and to the tools.
//!
//! The nodes are called `a` and `b`. Tests wait for conditions, never for a guessed time.

mod support;

mod access;
mod as_shown;
mod audit;
mod backups;
mod bad_input;
mod behind;
mod clients;
mod cold_backups;
mod copied_files;
mod damage;
mod demo;
mod diff;
mod disconnects;
mod divergence;
mod encodings;
mod export;
mod failed_disk;
mod failover;
mod fences;
mod fleet;
mod footprint;
mod full_disk;
mod gone_for_good;
mod guide;
mod hangs;
mod hold;
mod holes;
mod import;
mod interrupted_resync;
mod last_disk;
mod late_writes;
mod losses;
mod machine;
mod memo;
mod mirroring;
mod missing_mount;
mod monitoring;
mod networks;
mod old_disks;
mod old_formats;
mod openings;
mod package;
mod page_cache;
mod pages;
mod paths;
mod power;
mod prometheus;
mod promotions;
mod reachable;
mod rebuilt;
mod replicas;
mod reserve;
mod resync;
mod rollbacks;
mod runbook;
mod second_thoughts;
mod second_writer;
mod security;
mod separation;
mod service;
mod slow_memo;
mod starting;
mod store;
mod strangers;
mod suspend;
mod takeover;
mod ticket_office;
mod two_lives;
mod two_offices;
mod upgrade;
