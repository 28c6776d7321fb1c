//! The hello of protocol 17, byte for byte.

use super::copies::CopiesPart;
use super::generations::{Digest, SpanNumber};
use super::hello::Hello;
use super::hold::HoldPart;
use super::identity::IdentityPart;
use super::machine::MachinePart;
use super::memo::MemoPart;
use super::retries::RetriesPart;
use super::reuse::ReusePart;
use super::volume::VolumePart;
use crate::api::{Access, CopyId};
use crate::golden::{assert_still_read, assert_unchanged, generation, tip, write_number};
use crate::wire::golden::{asker, listing, losses, trail};
use crate::wire::{DiskState, from_tagged, to_tagged};

fn hello() -> Hello {
    Hello {
        disk: DiskState::Working,
        identity: IdentityPart {
            volume: "v".into(),
            node: "a".into(),
            size_bytes: 4 << 40,
            sizes: Some(crate::versions::Sizes { first_blocks: Some(2), copies: [(3, 4)].into() }),
            disk_id: u64::MAX,
            lineage: Some(1),
        },
        machine: MachinePart {
            has_moved: true,
            moved_to: Some(5),
            memo_born: Some(6),
            memo_may_be_own: true,
        },
        hold: HoldPart { access: Access::Auto, layout: Some("l".into()), deposit: vec![60, 61] },
        volume: VolumePart {
            generations: vec![(&generation(2)).into()],
            tip: tip(11),
            replica: Some(tip(17)),
            replica_is_whole: false,
            used_blocks: 37,
            import: Some(tip(9)),
            unnamed: None,
            noted_import: None,
            replicas_base: Some(tip(5)),
            spans: [(SpanNumber(7), Digest { hash: [8; 16].into(), is_in_hello: true })].into(),
        },
        memo: MemoPart {
            number: 33,
            watermark: tip(26),
            has_watermark: true,
            one_disk_blocks: 32,
            extent: (tip(60), tip(70), 35, true),
            level_unix_seconds: Some(36),
            missed_since: Some(97),
            unbroken_from: tip(98),
            replaced: (tip(104), 110),
            has_seen: tip(40),
            misses: tip(46),
            losses: losses(),
            sent: tip(111),
            unsure: tip(117),
            was_down: true,
        },
        retries: RetriesPart {
            made_again: Some((generation(38).id, vec![39])),
            remade: None,
            receipts: vec![(50, write_number(51))],
        },
        copies: CopiesPart {
            listed: [None, Some(0), Some(3)].map(|it| (listing(), it)).into(),
            noted: tip(80),
            releases: vec![(CopyId(25), asker())],
            released: vec![CopyId(34)],
            released_versions: vec![(CopyId(62), tip(63))],
        },
        unanswered: None,
        spared: None,
        reuse: ReusePart {
            trails: vec![trail()],
            unsent_since: Some(generation(50).id),
            questions: vec![(write_number(52), [1, 2, 3, 4])],
            peers_memo_was_out: None,
        },
    }
}

#[test]
fn the_golden_hello_of_protocol_17_is_unchanged_and_decodes_to_itself() {
    let bytes = to_tagged(&hello());
    assert_eq!(format!("{:?}", from_tagged::<Hello>(&bytes).unwrap()), format!("{:?}", hello()));
    assert_still_read("hello-17.hex", |bytes| from_tagged::<Hello>(&bytes).is_ok());
    assert_unchanged("hello-17.hex", [bytes]);
}
