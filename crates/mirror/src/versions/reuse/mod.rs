//! Write numbers that were used twice, by a machine that was restored with its memory. `trails` and
//! `pins` keep the digests of writes, and `disputes` compares them.

mod disputes;
mod named;
mod pins;
mod trails;

pub(crate) use self::disputes::{Evidence, MAX_QUESTIONS, Question, needs_answer};
pub(crate) use self::trails::{MAX_TRAILS, Trail, Trails};
