//! Which writes a version has.
//!
//! Every write belongs to a *generation*, and is numbered in it. A generation names the writes that
//! came before it, so a few [`WriteNumber`]s, a version's [`Tip`], stand for all of its writes. Two
//! versions with the same writes hold the same data.
//!
//! A generation is an unchanging fact, whoever made it, so a node learns its peer's freely. To
//! forget one is safe too: less can then be proved, never more. But it raises false alarms, so none
//! is forgotten that a version or the memo still names.

mod tip;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

pub use self::tip::Tip;

/// No honest number gets this far, and one that starts below it never overflows.
const MAX_NUMBER: u64 = 1 << 62;
/// Named generations may make a history so many times as long. Both versions' writes in doubt and all
/// the copies together name fewer, so this only bounds what a faulty peer names.
const ROOM_FOR_NAMED: usize = 4;

/// They sort by depth, so a generation comes after all that it names.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
pub struct GenerationId {
    #[n(0)]
    pub depth: u64,
    #[n(1)]
    pub random: u64,
}

impl GenerationId {
    /// The last digits of `random`. An id that has them by chance only makes less provable.
    const STAND_IN: u64 = 0xff_ffff;

    /// For a *stand-in*: a generation whose one write makes a volume that its parents do not explain. The id
    /// says so, since every release passes that on unchanged.
    pub fn marked(self) -> GenerationId {
        GenerationId { random: self.random | Self::STAND_IN, ..self }
    }

    pub fn is_marked(self) -> bool {
        self == self.marked()
    }
}

impl fmt::Display for GenerationId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.random)
    }
}

/// Names a copy on both nodes. Written as eight hexadecimal digits.
#[derive(
    Encode, Decode, Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[cbor(transparent)]
pub struct CopyId(pub u32);

impl fmt::Display for CopyId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:08x}", self.0)
    }
}

impl FromStr for CopyId {
    type Err = std::num::ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u32::from_str_radix(text, 16).map(CopyId)
    }
}

/// One write. In a tip, it stands for that write and all that came before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, Encode, Decode)]
pub struct WriteNumber {
    #[n(0)]
    pub generation: GenerationId,
    /// From 1.
    #[n(1)]
    pub count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generation {
    pub id: GenerationId,
    /// Every version that has a write of this generation has these.
    pub parents: Tip,
    /// The node that wrote alone in it, unless its writes were mirrored.
    pub node: Option<String>,
    /// The node whose clients made its writes, if any did.
    pub writer: Option<String>,
    pub began_unix_seconds: u64,
}

impl Generation {
    /// It stands for an import, a merge, a promoted snapshot or partial copy, or writes that were numbered
    /// anew. Earlier releases did not mark a merge or a promotion, but gave it no parents.
    fn is_stand_in(&self) -> bool {
        (self.parents.is_empty() && self.id.depth > 0 && !self.is_mirrored()) || self.id.is_marked()
    }

    fn is_mirrored(&self) -> bool {
        self.node.is_none() && self.writer.is_some()
    }

    /// A node that is behind writes through its peer, and keeps each such write as whole blocks. Those may have
    /// parts of the peer's earlier `lone` writes, which the parents do not name.
    fn may_carry(&self, lone: &Generation) -> bool {
        self.is_mirrored()
            && lone.node.is_some()
            && lone.node != self.writer
            && lone.id.depth < self.id.depth
    }

    pub fn is_sound(&self) -> bool {
        self.parents.is_sound()
            && (self.parents.next_depth()..MAX_NUMBER).contains(&self.id.depth)
            && self.node.iter().chain(&self.writer).all(|node| node.len() < 256)
    }
}

#[derive(Default)]
pub struct History(BTreeMap<GenerationId, Generation>);

impl History {
    pub fn get(&self, id: GenerationId) -> Option<&Generation> {
        self.0.get(&id)
    }

    pub fn generations(&self) -> impl Iterator<Item = &Generation> {
        self.0.values()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn next_depth(&self) -> u64 {
        self.0.keys().next_back().map_or(0, |newest| newest.depth + 1)
    }

    /// True if it is new, or has new parents. Each node passes on only what it names itself when it
    /// forgets, so the peer may know of parents that this node does not.
    pub fn insert(&mut self, generation: &Generation) -> bool {
        let Some(Generation { parents, .. }) = self.0.get_mut(&generation.id) else {
            self.0.insert(generation.id, generation.clone());
            return true;
        };
        let all = parents.union(&generation.parents);
        std::mem::replace(parents, all) != *parents
    }

    /// Forgets the oldest generations until `most` are left, but spares those that are `named`. What
    /// came after a forgotten one takes over its named parents, so that no proof between named
    /// generations is lost. Returns those that are forgotten, and those that have new parents.
    pub fn trim(&mut self, most: usize, named: &Tip) -> [Vec<GenerationId>; 2] {
        let is_named = |id| named.count_of(id) > 0;
        // The newest are about to be named. So half of the room is theirs, however many others are.
        let mut older = Vec::from_iter(self.0.keys().copied().rev().skip(most / 2).rev());
        older.sort_by_key(|&id| is_named(id));
        let unnamed = older.partition_point(|&id| !is_named(id));
        let excess = |room: usize| self.0.len().saturating_sub(room);
        older.truncate(excess(most).min(unnamed).max(excess(most.saturating_mul(ROOM_FOR_NAMED))));
        let mut passed_on = BTreeMap::from_iter(older.iter().map(|&id| (id, Tip::default())));
        let mut changed = Vec::new();
        for Generation { id, parents, .. } in self.0.values_mut() {
            let gained = parents.write_numbers().filter_map(|it| passed_on.get(&it.generation));
            let gained = gained.flat_map(Tip::write_numbers);
            let gained =
                Vec::from_iter(gained.filter(|it| parents.count_of(it.generation) < it.count));
            gained.iter().for_each(|&write_number| parents.add(write_number));
            match passed_on.get_mut(id) {
                Some(its) => {
                    *its = parents.write_numbers().filter(|it| is_named(it.generation)).collect()
                }
                None => changed.extend((!gained.is_empty()).then_some(*id)),
            }
        }
        older.iter().for_each(|id| _ = self.0.remove(id));
        [older, changed]
    }

    fn add_parents(&self, id: GenerationId, to: &mut Tip) {
        let parents =
            self.get(id).into_iter().flat_map(|generation| generation.parents.write_numbers());
        parents.for_each(|write_number| to.add(write_number));
    }

    /// How many writes of `generation` this tip has. The tip is taken back to that generation, so one
    /// walk answers for many, if they are asked for newest first.
    fn go_back_to(&self, generation: GenerationId, tip: &mut Tip) -> u64 {
        while let Some(newer) = tip.newest().filter(|&newest| newest > generation) {
            tip.pop_newest();
            self.add_parents(newer, tip);
        }
        tip.count_of(generation)
    }

    /// Goes back from `ours`, newest first, until it meets `theirs`. Yields each generation's last
    /// write in `ours`, and how many of that generation's `theirs` has.
    fn walk(&self, ours: &Tip, theirs: &Tip) -> impl Iterator<Item = (WriteNumber, u64)> + use<'_> {
        let (mut ours, mut theirs) = (ours.clone(), theirs.clone());
        std::iter::from_fn(move || {
            let WriteNumber { generation, count } = ours.pop_newest()?;
            let shared = self.go_back_to(generation, &mut theirs);
            if shared == 0 {
                self.add_parents(generation, &mut ours);
            }
            Some((WriteNumber { generation, count }, shared))
        })
    }

    /// The writes of `ours` that cannot be shown to be in `theirs`, newest generation first.
    pub fn beyond(
        &self,
        ours: &Tip,
        theirs: &Tip,
    ) -> impl Iterator<Item = (GenerationId, RangeInclusive<u64>)> + use<'_> {
        let beyond = self.walk(ours, theirs).filter(|(last, shared)| last.count > *shared);
        beyond.map(|(last, shared)| (last.generation, shared + 1..=last.count))
    }

    /// Whether `whole` provably has every write of `part`.
    pub fn contains(&self, whole: &Tip, part: &Tip) -> bool {
        whole.names_all(part) || self.beyond(part, whole).next().is_none()
    }

    /// Whether both provably have the same writes.
    pub fn are_equal(&self, a: &Tip, b: &Tip) -> bool {
        self.contains(a, b) && self.contains(b, a)
    }

    /// Whether the clients of `node` provably made every write of `tip` that `base` lacks.
    pub fn only_wrote(&self, node: &str, tip: &Tip, base: &Tip) -> bool {
        let writer = |id| self.get(id).and_then(|it| it.writer.as_deref());
        self.beyond(tip, base).all(|(id, _)| writer(id) == Some(node))
    }

    pub fn has(&self, tip: &Tip, write: WriteNumber) -> bool {
        tip.count_of(write.generation) >= write.count
            || self.go_back_to(write.generation, &mut tip.clone()) >= write.count
    }

    /// [`Self::has`] for many writes, and any of several tips. It walks the history once at most.
    pub fn any_has<'a>(
        &'a self,
        tips: impl IntoIterator<Item = &'a Tip> + Clone + 'a,
    ) -> impl Fn(WriteNumber) -> bool + 'a {
        let all = std::cell::OnceCell::new();
        move |write| {
            let unfold =
                || self.unfolded(&tips.clone().into_iter().flat_map(Tip::write_numbers).collect());
            all.get_or_init(unfold).count_of(write.generation) >= write.count
        }
    }

    /// The same writes, with a write number for each of their generations.
    pub fn unfolded(&self, tip: &Tip) -> Tip {
        self.walk(tip, &Tip::default()).map(|(last, _)| last).collect()
    }

    /// The same without the `dropped` writes. One stays if a write of a later generation does.
    pub fn without(&self, tip: &Tip, dropped: impl IntoIterator<Item = WriteNumber>) -> Tip {
        let mut left = self.unfolded(tip);
        for write in dropped.into_iter().filter(|it| self.get(it.generation).is_some()) {
            left.cut_before(write);
        }
        self.shortened(&left.write_numbers().filter(|it| it.count > 0).collect())
    }

    /// The writes that both have.
    pub fn common(&self, a: &Tip, b: &Tip) -> Tip {
        let shared = self.walk(a, b).filter(|(_, shared)| *shared > 0);
        self.shortened(
            &shared
                .map(|(last, shared)| WriteNumber { count: last.count.min(shared), ..last })
                .collect(),
        )
    }

    /// [`Self::common`], unless the two may share further writes: through a stand-in that only one of them has, in
    /// the blocks of a write through the peer, or behind a forgotten generation. `is_last_shared` may rule the last
    /// out by other evidence.
    pub fn exactly_common(
        &self,
        [a, b]: [&Tip; 2],
        is_last_shared: impl FnOnce(&Tip) -> bool,
    ) -> Option<Tip> {
        let own =
            [(a, b), (b, a)].map(|(ours, theirs)| BTreeMap::from_iter(self.beyond(ours, theirs)));
        let [ours, theirs] = own.each_ref().map(|own| {
            let is_own = |it: WriteNumber| {
                own.get(&it.generation).is_some_and(|own| it.count >= *own.start())
            };
            let known = own.keys().filter_map(|&id| self.get(id));
            Vec::from_iter(known.filter(|it| !it.parents.write_numbers().any(is_own)))
        });
        // 0.3.0 does not mark what it numbers anew. Both sides then begin with one node's lone writes.
        let may_overlap = |a: &Generation, b: &Generation| {
            (a.node.is_some() && a.node == b.node) || a.may_carry(b) || b.may_carry(a)
        };
        let mut own = own.iter().flat_map(BTreeMap::keys).map(|&id| self.get(id));
        let common = self.common(a, b);
        let is_exact = !ours.iter().any(|a| theirs.iter().any(|b| may_overlap(a, b)))
            && !own.clone().flatten().any(Generation::is_stand_in)
            && (own.all(|it| it.is_some()) || is_last_shared(&common));
        is_exact.then_some(common)
    }

    /// Whether `new` has a stand-in that may have replaced the data of `old`'s writes. One without parents
    /// replaces nothing that it claims to have.
    pub fn may_have_replaced(&self, new: &Tip, old: &Tip) -> bool {
        let names_writes = |id| self.get(id).is_none_or(|it| !it.parents.is_empty());
        self.beyond(new, old).any(|(id, _)| id.is_marked() && names_writes(id))
    }

    /// Newest first. To forget one would let [`Self::exactly_common`] prove more.
    pub fn stand_ins(&self) -> impl Iterator<Item = WriteNumber> {
        let stand_ins = self.0.values().rev().filter(|it| it.is_stand_in());
        stand_ins.map(|it| WriteNumber { generation: it.id, count: 1 })
    }

    /// The write numbers of `part` that `whole` cannot be shown to have.
    pub fn lacking(&self, whole: &Tip, part: &Tip) -> Tip {
        if whole.names_all(part) {
            return Tip::default();
        }
        let mut whole = whole.clone();
        let is_lacked = |it: &WriteNumber| self.go_back_to(it.generation, &mut whole) < it.count;
        part.write_numbers().rev().filter(is_lacked).collect()
    }

    /// The last of those that it can be shown to lack. A forgotten generation may have come after any
    /// that is less deep.
    pub fn surely_lacked(&self, whole: &Tip, part: &Tip) -> Option<WriteNumber> {
        let last = self.lacking(whole, part).write_numbers().next_back()?;
        let mut later = self.walk(whole, &Tip::default()).map(|(it, _)| it.generation);
        let unknown = later.find(|&id| id.depth <= last.generation.depth || self.get(id).is_none());
        unknown.is_none_or(|id| id.depth <= last.generation.depth).then_some(last)
    }

    /// The same writes, without the write numbers that later ones stand for.
    pub fn shortened(&self, tip: &Tip) -> Tip {
        let (mut short, mut covered) = (Tip::default(), Tip::default());
        for write_number in tip.write_numbers().rev() {
            if self.go_back_to(write_number.generation, &mut covered) < write_number.count {
                short.add(write_number);
                covered.add(write_number);
            }
        }
        short
    }

    /// The generations that a version has writes of, newest first, each with how many.
    pub fn line(&self, tip: &Tip) -> impl Iterator<Item = (&Generation, u64)> + use<'_> {
        let write_numbers = self.walk(tip, &Tip::default());
        write_numbers.filter_map(|(last, _)| Some((self.get(last.generation)?, last.count)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    type Writes = BTreeSet<(u64, u64)>;

    /// Those of the first few versions, which are soon the oldest.
    fn named(versions: &[(Tip, Writes)]) -> Tip {
        versions.iter().take(4).flat_map(|(tip, _)| tip.write_numbers()).collect()
    }

    /// Versions that branch, write and merge at random, each with the plain set of its writes.
    fn versions(seed: u64, most: usize) -> (History, Vec<(Tip, Writes)>) {
        let (mut rng, mut history) = (fastrand::Rng::with_seed(seed), History::default());
        let mut versions = vec![(Tip::default(), BTreeSet::new())];
        for random in 0..30 {
            let [(a, a_writes), (b, b_writes)] =
                [(); 2].map(|()| rng.choice(&versions).unwrap().clone());
            let (mut tip, mut writes) =
                if rng.u8(..4) == 0 { (a.union(&b), &a_writes | &b_writes) } else { (a, a_writes) };
            let id = GenerationId { depth: tip.next_depth(), random };
            let parents = tip.clone();
            history.insert(&Generation {
                id,
                parents,
                node: None,
                writer: None,
                began_unix_seconds: 0,
            });
            history.trim(most, &named(&versions));
            for count in 1..=rng.u64(1..4) {
                tip.add(WriteNumber { generation: id, count });
                writes.insert((random, count));
                versions.push((history.shortened(&tip), writes.clone()));
            }
        }
        (history, versions)
    }

    #[test]
    fn tips_agree_with_plain_sets_of_writes() {
        for (history, versions) in (0..20).map(|seed| versions(seed, 100)) {
            for ((a, a_writes), (b, b_writes)) in
                versions.iter().flat_map(|a| versions.iter().map(move |b| (a, b)))
            {
                let writes_beyond = |tip, other| {
                    let runs = history.beyond(tip, other);
                    BTreeSet::from_iter(
                        runs.flat_map(|(id, counts)| counts.map(move |count| (id.random, count))),
                    )
                };
                assert_eq!(writes_beyond(a, b), a_writes - b_writes);
                assert_eq!(
                    writes_beyond(&history.common(a, b), &Tip::default()),
                    a_writes & b_writes
                );
            }
        }
    }

    #[test]
    fn numbers_about_to_overflow_are_not_sound() {
        let is_sound = |depth, count| {
            let generation = GenerationId { depth, random: 1 };
            Tip::from_iter([WriteNumber { generation, count }]).is_sound()
        };
        assert!(is_sound(0, 1) && !is_sound(0, u64::MAX) && !is_sound(u64::MAX, 1));
    }

    #[test]
    fn a_named_generation_stays_provable_however_many_follow_it() {
        let (mut history, mut tip, mut named) =
            (History::default(), Tip::default(), Tip::default());
        for random in 0..100 {
            let id = GenerationId { depth: tip.next_depth(), random };
            history.insert(&Generation {
                id,
                parents: tip,
                node: None,
                writer: None,
                began_unix_seconds: 0,
            });
            tip = Tip::from_iter([WriteNumber { generation: id, count: 1 }]);
            named = if [3, 20].contains(&random) { named.union(&tip) } else { named };
            history.trim(8, &named);
            assert!(history.generations().count() <= 8 && history.contains(&tip, &named));
        }
    }

    /// A line of generations with one write each, of which a history with room for 8 has been told.
    fn line(length: u64, named: &[u64]) -> (History, impl Fn(u64) -> Tip + use<>) {
        let id = |depth| GenerationId { depth, random: 1 };
        let tip = move |depth| Tip::from_iter([WriteNumber { generation: id(depth), count: 1 }]);
        let named = named.iter().fold(Tip::default(), |all, &it| all.union(&tip(it)));
        let mut history = History::default();
        for depth in 0..length {
            history.insert(&Generation {
                id: id(depth),
                parents: depth.checked_sub(1).map(tip).unwrap_or_default(),
                node: None,
                writer: None,
                began_unix_seconds: 0,
            });
            history.trim(8, &named);
        }
        (history, tip)
    }

    #[test]
    fn named_generations_stay_though_they_need_more_than_half_of_the_room() {
        let named = Vec::from_iter(0..20);
        let (history, tip) = line(100, &named);
        assert!(named.iter().all(|&it| history.get(tip(it).newest().unwrap()).is_some()));
        assert_eq!(history.len(), 20 + 4);
        assert_eq!(line(100, &Vec::from_iter(0..100)).0.len(), 8 * ROOM_FOR_NAMED);
    }

    #[test]
    fn what_only_the_peer_names_is_provable_once_its_history_is_learnt() {
        let ((mut ours, tip), (peers, _)) = (line(100, &[]), line(100, &[3]));
        assert!(!ours.contains(&tip(99), &tip(3)));
        peers.generations().for_each(|it| _ = ours.insert(it));
        assert!(ours.contains(&tip(99), &tip(3)));
    }

    #[test]
    fn two_lives_of_one_node_have_nothing_exactly_in_common_though_neither_is_marked() {
        let (mut history, tip) = line(2, &[]);
        let mut alone = |random, node: &str| {
            let (id, node) = (GenerationId { depth: 2, random }, Some(node.to_owned()));
            let (parents, writer) = (tip(1), node.clone());
            history.insert(&Generation { id, parents, node, writer, began_unix_seconds: 0 });
            Tip::from_iter([WriteNumber { generation: id, count: 1 }])
        };
        let [first, second, peers] = [alone(1, "a"), alone(2, "a"), alone(3, "b")];
        assert_eq!(history.exactly_common([&first, &peers], |_| false), Some(tip(1)));
        assert_eq!(history.exactly_common([&first, &second], |_| true), None);
    }

    #[test]
    fn forgetting_generations_never_proves_more() {
        for (history, versions) in (0..20).map(|seed| versions(seed, 8)) {
            for ((a, a_writes), (b, b_writes)) in
                versions.iter().flat_map(|a| versions.iter().map(move |b| (a, b)))
            {
                assert!(!history.contains(a, b) || b_writes.is_subset(a_writes));
            }
        }
    }
}
