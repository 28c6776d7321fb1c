//! A store that is damaged, or forged so that its hashes still hold. If it opens, it is exported
//! offline, and then runs and meets its peer.
#![no_main]

use twinvol_fuzz::{Action, Damage, Edit, Pair, Scene, Settings};
use twinvol_mirror::{Export, Offline};

const MAX_ACTIONS: usize = 12;

/// The copy of the memo in the node's directory, edited or from another time.
type ForgedMemo = Option<(Scene, Edit)>;

libfuzzer_sys::fuzz_target!(|input: (
    Scene,
    Settings,
    bool,
    Damage,
    ForgedMemo,
    Vec<Damage>,
    Vec<Action>
)| {
    let (scene, settings, second, damage, memo, more, actions) = input;
    let mut disks = scene.disks();
    let disk = &mut disks[usize::from(second)];
    disk.suffer(damage, more);
    if let Some((from, edit)) = memo
        && let Some(mut memo) = from.disks()[usize::from(second)].memo.take().map(Vec::from)
    {
        edit.apply(&mut memo);
        disk.memo = Some(memo.into());
    }

    let Ok(offline) = Offline::open(disk) else { return };
    let copies = offline.copies().into_iter().map(|copy| Export::Copy(copy.id));
    for export in copies.chain([Export::Volume]) {
        offline.unreadable_blocks(export);
        _ = offline.read_all(disk, export, &mut |_, _| Ok(()));
    }

    let Ok(mut pair) = Pair::open(disks, 2, settings) else { return };
    // A damaged store may be refused at any later start too, which `Restart` would not forgive.
    let actions = actions.into_iter().filter(|action| !matches!(action, Action::Restart(_)));
    actions.take(MAX_ACTIONS).for_each(|action| pair.act(action));
    pair.run_briefly();
    for block in [0, 8, 16, 24] {
        pair.act(Action::Read { on: second, block, copy: block == 8 });
        pair.act(Action::Write { on: second, block, blocks: 3, aligned: false });
    }
    pair.run_briefly();
    _ = Pair::open(pair.disks, 3, settings);
});
