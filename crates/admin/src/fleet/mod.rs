//! Many pairs at once, from an operator's machine, through the [admin API](crate::control::admin).
//!
//! Only an audit keeps anything between runs: there is the [`inventory`], and what the nodes say now.
//! Whatever goes wrong with one node stays with that node.
//!
//! - [`ask`] puts a query to many nodes at once.
//! - [`survey`] asks every node for its status, and [`condition`] ranks the pairs.
//! - [`steps`] plans resolutions and releases, and carries out exactly what was planned.
//! - [`audit`] archives and checks every node's log.
//! - [`site`] serves the survey as a page.

mod ask;
pub mod audit;
pub mod condition;
pub mod inventory;
pub mod key_file;
pub mod later_keys;
pub mod remote;
pub mod site;
pub mod steps;
pub mod survey;
