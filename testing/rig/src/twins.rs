//! A test whose nodes wait for each other has a *twin*, which runs it with the default patience.

use std::cell::Cell;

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

/// The nodes that `test` configures on this thread keep the default patience, whatever it sets.
pub fn run_as_twin(test: fn()) {
    IS_TWIN.set(true);
    test();
}

pub fn is_twin() -> bool {
    IS_TWIN.get()
}

pub(crate) fn may_set(key: &str) -> bool {
    !is_twin() || !matches!(key, "patience" | "peer_patience")
}
