//! Answers that are reused for a while, so that their cost does not grow with the number of viewers.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

type Entries<K, V> = Vec<(K, Instant, Arc<V>)>;

/// Only one answer is made at a time.
pub struct Recent<K, V> {
    lifetime: Duration,
    entries: Mutex<Entries<K, V>>,
}

impl<K: PartialEq, V> Recent<K, V> {
    pub fn new(lifetime: Duration) -> Self {
        Recent { lifetime, entries: Mutex::default() }
    }

    pub fn get(&self, key: K, make: impl FnOnce() -> V) -> Arc<V> {
        self.look_up(self.entries.lock().unwrap_or_else(PoisonError::into_inner), key, make)
    }

    /// For a `make` that can hang, and must then hold up one caller and not all.
    pub fn get_unless_busy(&self, key: K, make: impl FnOnce() -> V) -> Option<Arc<V>> {
        Some(self.look_up(self.entries.try_lock().ok()?, key, make))
    }

    fn look_up(
        &self,
        mut entries: MutexGuard<'_, Entries<K, V>>,
        key: K,
        make: impl FnOnce() -> V,
    ) -> Arc<V> {
        entries.retain(|(_, made, _)| made.elapsed() < self.lifetime);
        if let Some((.., value)) = entries.iter().find(|(known, ..)| *known == key) {
            return value.clone();
        }
        let value = Arc::new(make());
        entries.push((key, Instant::now(), value.clone()));
        value
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_answer_is_made_once_for_each_key_until_it_is_old() {
        let lasting = Recent::new(Duration::MAX);
        assert_eq!(
            [(1, 'a'), (2, 'b'), (1, 'c')].map(|(k, v)| *lasting.get(k, || v)),
            ['a', 'b', 'a']
        );
        let fleeting = Recent::new(Duration::ZERO);
        assert_eq!(['a', 'b'].map(|value| *fleeting.get(1, || value)), ['a', 'b']);
        fleeting.get(1, || fleeting.get_unless_busy(2, || 'c').map_or('d', |_| panic!("not busy")));
    }
}
