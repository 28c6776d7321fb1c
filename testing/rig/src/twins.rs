//! A test whose nodes wait for each other has two *twins*, which run it with the short patience and
//! with the shipped one.

use std::cell::Cell;

#[derive(Clone, Copy)]
pub enum Twin {
    Impatient,
    Shipped,
}

thread_local! {
    static TWIN: Cell<Option<Twin>> = const { Cell::new(None) };
}

/// Gives each of these tests its twins, in the modules `impatient` and `shipped`.
#[macro_export]
macro_rules! twins {
    ($($test:ident),+ $(,)?) => {
        $crate::twins!(@impatient, Impatient, $($test),+);
        $crate::twins!(@shipped, Shipped, $($test),+);
    };
    (@$module:ident, $twin:ident, $($test:ident),+) => {
        mod $module {
            $(
                #[test]
                fn $test() {
                    $crate::Twin::$twin.run(super::$test);
                }
            )+
        }
    };
}

impl Twin {
    /// The nodes that `test` configures on this thread have this patience, whatever it sets.
    pub fn run(self, test: fn()) {
        TWIN.set(Some(self));
        test();
    }
}

pub fn is_twin() -> bool {
    TWIN.get().is_some()
}

pub(crate) fn overrule(config: &mut toml::Table) {
    for (key, short) in [("patience", "30ms"), ("peer_patience", "250ms")] {
        match TWIN.get() {
            Some(Twin::Impatient) => config.insert(key.into(), short.into()),
            Some(Twin::Shipped) => config.remove(key),
            None => None,
        };
    }
}
