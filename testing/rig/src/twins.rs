//! A test whose nodes wait for each other has a *twin*, which runs it with the short settings.

use std::cell::Cell;

pub(crate) const SHORT_SETTINGS: &str = "patience = '30ms'\npeer_patience = '250ms'";

thread_local! {
    static IS_TWIN: Cell<bool> = const { Cell::new(false) };
}

/// Gives each of these tests a twin, in the module `impatient`.
#[macro_export]
macro_rules! twins {
    ($($test:ident),+ $(,)?) => {
        mod impatient {
            $(
                #[test]
                fn $test() {
                    $crate::run_as_twin(super::$test);
                }
            )+
        }
    };
}

/// The nodes that `test` configures on this thread have the short settings, whatever it sets.
pub fn run_as_twin(test: fn()) {
    IS_TWIN.set(true);
    test();
}

pub fn is_twin() -> bool {
    IS_TWIN.get()
}
