//! What the `peer`, `disk` and `store` targets share: two real nodes in memory, and ways to spoil bytes.
//!
//! There is no oracle for the data here, since a forged message or frame may say anything. That is
//! the simulator's job. This asks only that a node neither panics, spins nor runs out of memory.

mod action;
mod damage;
mod disk;
mod edit;
mod pair;
mod scene;

pub use action::Action;
pub use damage::Damage;
pub use disk::MemoryDisk;
pub use edit::Edit;
pub use pair::{Pair, Settings, Trap};
pub use scene::Scene;

/// libFuzzer's own limit on allocations needs a sanitizer, and its limit on resident memory misses
/// pages that are never touched. Every target links this.
#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 128 << 20);
