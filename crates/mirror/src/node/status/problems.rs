//! The list to which each mechanism adds what needs an operator.

use crate::api::Problem;

#[derive(Default)]
pub(super) struct Problems(pub(super) Vec<(Problem, String)>);

impl Problems {
    /// The sentence ends with the next step.
    pub(super) fn report(&mut self, problem: Problem, applies: bool, sentence: &str) {
        self.0.extend(applies.then(|| (problem, sentence.to_owned())));
    }
}
