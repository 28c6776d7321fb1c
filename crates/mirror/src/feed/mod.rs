//! A *feed* carries one node's volume to the other. The sender *leads*, and the receiver *follows*.
//!
//! ```text
//! leader                                  follower
//!   ── Marks, in slices ─────────────────►  notes what it is missing      lone writes go on
//!   ── Open ─────────────────────────────►  its clients may write         only if they are waiting
//!   ── Start ────────────────────────────►  its replica now has a tip
//!   ── Write, Write ... ─────────────────►  into the replica              and the resync beside them
//!   ◄──────────────────────── Durable ───
//!   ── HandedOver ───────────────────────►  switches, once it is whole
//!   ◄─────────────────────── Switched ───
//!   ── Write, Write ... ─────────────────►  into the volume               this is `connected`
//! ```
//!
//! After a long cut the marks take a while. An *open* feed meanwhile carries the follower's own writes, and no
//! others. They go into both volumes, so neither has to know what else differs.
//!
//! A diverged pair has a feed each way, and neither follower switches.
//!
//! After the switch both disks work at once. Each node says when its disk has a write, then saves its memo, and
//! then confirms the write. The reply waits for both memos. Before the switch, the follower's save must follow the
//! leader's (`early`). The follower's own writes then come back only after that, and so do all to an earlier release.

mod batching;
mod early;
mod inbound;
mod marks;
mod outbound;
mod syncing;

pub(crate) use self::inbound::Inbound;
pub(crate) use self::outbound::Outbound;
