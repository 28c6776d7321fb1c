//! The operator's words: commands, reports, and ways to look at a divergence or a stopped node.

mod command;
mod comparison;
mod offline;
pub(crate) mod peek;
mod report;

pub use self::command::*;
pub use self::comparison::{Comparison, Preview, Side};
pub use self::offline::Offline;
pub use self::report::*;
