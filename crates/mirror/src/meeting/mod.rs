//! A *meeting*: from a new link to a verdict. No block crosses the link before that, but for `early`.
//!
//! Each node says `hello`, with its history (`generations`). From the peer's, it finds out what became of the writes
//! that it had in flight (`settling`), and whether it has any that the peer lacks. It says that in its
//! `standing`, and both then judge the same two standings. `steps` has the order of all that, and `met`
//! the result.
//!
//! Each other file is one mechanism's part of the hello, with the code that builds it and reads it.

mod copies;
mod early;
mod generations;
#[cfg(test)]
mod golden;
mod hello;
mod hold;
mod identity;
mod machine;
mod memo;
mod met;
mod retries;
mod reuse;
mod settling;
mod spared;
mod standing;
mod steps;
mod unanswered;
mod volume;

pub(crate) use self::generations::Spans;
pub(crate) use self::hello::Hello;
pub(crate) use self::met::{Met, Outcome};
pub(crate) use self::steps::Meeting;
