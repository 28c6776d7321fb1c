//! The blocks that a host's clients have written lately.
//!
//! Its guest has no feed to show it those, and a busy host's `unseen` remembers less than a second. A
//! guest's TCP client would then be asked again and again within one long request.

use std::ops::Range;
use std::time::Duration;

use twinvol_store::BlockSet;

/// Between one and two of these are remembered.
const SPAN: Duration = Duration::from_secs(30);

/// The older span comes first. `None` unless this session has had no feed.
#[derive(Default)]
pub(super) struct Hosted(Option<[(Duration, BlockSet); 2]>);

impl Hosted {
    pub(super) fn beginning(now: Duration) -> Hosted {
        Hosted(Some([(now, BlockSet::new()), (now, BlockSet::new())]))
    }

    pub(super) fn wrote(&mut self, now: Duration, blocks: Range<u32>, has_no_feed: bool) {
        self.0.take_if(|_| !has_no_feed);
        if let Some([older, newer]) = &mut self.0 {
            if now >= newer.0 + SPAN {
                *older = std::mem::replace(newer, (now, BlockSet::new()));
            }
            newer.1.insert_range(blocks);
        }
    }

    pub(super) fn unwritten_since(&self, blocks: &Range<u32>) -> Option<Duration> {
        let spans = self.0.iter().flatten().rev();
        spans.take_while(|(_, it)| !it.intersects(blocks.clone())).last().map(|(since, _)| *since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_write_is_later_than_the_time_that_is_given_for_its_block() {
        let mut hosted = Hosted::beginning(SPAN);
        (1..4).for_each(|block| hosted.wrote(SPAN * block, block..block + 1, true));
        let since = [0, 1, 2, 3].map(|block| hosted.unwritten_since(&(block..block + 1)));
        assert_eq!(since, [Some(SPAN * 2), Some(SPAN * 2), Some(SPAN * 3), None]);
        hosted.wrote(SPAN * 3, 9..10, false);
        assert_eq!(hosted.unwritten_since(&(0..1)), None);
    }
}
