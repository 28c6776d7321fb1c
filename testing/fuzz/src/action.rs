//! What the fuzzer may do to a pair. A `bool` picks the node, and a `u8` a block.

use std::time::Duration;

use arbitrary::Arbitrary;
use twinvol_mirror::{
    Client, Command, CopyId, Delivery, Export, LosersClients, Request, Resolution, Whose,
};
use twinvol_store::disk::DiskError;
use twinvol_store::{BLOCK_BYTES, offset_of};

use crate::pair::{NAMES, Trap, VOLUME_BLOCKS};
use crate::{Edit, Pair};

#[derive(Arbitrary, Clone, Debug)]
pub enum Action {
    Trap(Trap),
    /// An earlier message of either node, counted from the latest.
    Replay {
        to: bool,
        age: u8,
        edits: Vec<Edit>,
    },
    Inject {
        to: bool,
        bytes: Vec<u8>,
    },
    /// This many messages, with or without a turn for the nodes after each.
    Deliver {
        count: u8,
        at_once: bool,
    },
    Settle,
    Wait {
        milliseconds: u8,
    },
    Connect,
    Cut,
    Restart(bool),
    Write {
        on: bool,
        block: u8,
        blocks: u8,
        aligned: bool,
    },
    Zero {
        on: bool,
        block: u8,
        length: u16,
    },
    Read {
        on: bool,
        block: u8,
        copy: bool,
    },
    /// Spoils a block's data on the disk, so that repairs cross the link.
    Rot {
        on: bool,
        block: u8,
    },
    /// Makes the node a guest of its peer, once it next writes.
    BreakDisk {
        on: bool,
        full: bool,
    },
    /// Mends or replaces the disk under the running node.
    Attach {
        on: bool,
        empty: bool,
    },
    ClientGone(bool),
    Compare(bool),
    Resolve {
        on: bool,
        winner: bool,
        merge: bool,
    },
    Promote {
        on: bool,
        force: bool,
    },
    Peek {
        on: bool,
        block: u8,
    },
    Release(bool),
    Verify(bool),
    Accept(bool),
    Empty(bool),
    Freeze(bool),
    PauseResync(bool),
    /// Writes the start of a LUKS header, which makes the volume exclusive.
    Format(bool),
    /// The node's client leaves, and one of two others comes.
    ClientComes {
        on: bool,
        cleanly: bool,
        first: bool,
        is_process: bool,
    },
    Evict {
        on: bool,
        own: bool,
    },
    Unfence(bool),
    Withdraw(bool),
    /// What the node's kernel says of the link.
    Delivery {
        on: bool,
        has_arrived: bool,
        lost_packets: u8,
        acknowledged_bytes: u16,
    },
}

/// Sixteen at each end of the volume.
fn block_number(block: u8) -> u32 {
    (u32::from(block % 32) + VOLUME_BLOCKS - 16) % VOLUME_BLOCKS
}

impl Pair {
    pub fn act(&mut self, action: Action) {
        let offset = |block| offset_of(block_number(block));
        match action {
            Action::Trap(trap) => self.traps.push(trap),
            Action::Replay { to, age, edits } => {
                let age = usize::from(age) % self.heard.len().max(1);
                let mut bytes = self.heard.iter().nth_back(age).map_or(Vec::new(), |m| m.to_vec());
                edits.iter().for_each(|edit| edit.apply_to_message(&mut bytes));
                self.receive(to.into(), bytes.into());
            }
            Action::Inject { to, bytes } => self.receive(to.into(), bytes.into()),
            Action::Deliver { count, at_once } => {
                for _ in 0..=count % 32 {
                    if self.deliver() && !at_once {
                        self.run_nodes();
                    }
                }
            }
            Action::Settle => self.settle(),
            Action::Wait { milliseconds } => self.wait(Duration::from_millis(milliseconds.into())),
            Action::Connect => self.connect(),
            Action::Cut => self.cut(),
            Action::Restart(side) => self.restart(side.into()),
            Action::Write { on, block, blocks, aligned } => {
                let fill = self.number() as u8 | 1;
                let data = vec![fill; usize::from(blocks % 4 + 1) * BLOCK_BYTES].into();
                let offset = offset(block) + if aligned { 0 } else { 100 };
                self.request(on.into(), Request::Write { offset, data });
            }
            Action::Zero { on, block, length } => {
                self.request(
                    on.into(),
                    match (offset(block), u32::from(length)) {
                        (offset, length) if length % 3 == 1 => Request::Discard { offset, length },
                        (offset, length) if length % 3 == 2 => Request::Allocate { offset, length },
                        (offset, length) => Request::Zero { offset, length },
                    },
                );
            }
            Action::Read { on, block, copy } => {
                let export = if copy { Export::Copy(self.copy(on)) } else { Export::Volume };
                let (offset, length) = (offset(block), 8 * BLOCK_BYTES as u32);
                self.request(on.into(), Request::Read { export, offset, length });
                self.request(on.into(), Request::Extents { export, offset, length });
            }
            Action::Rot { on, block } => self.disks[usize::from(on)].rot(block.into()),
            Action::BreakDisk { on, full } => {
                let error = if full { DiskError::NoSpace } else { DiskError::Io("broken".into()) };
                self.disks[usize::from(on)].error = Some(error);
            }
            Action::Attach { on, empty } => self.attach(on.into(), empty),
            Action::ClientGone(on) => self.replace_client(on.into()),
            Action::Compare(on) => self.command(on.into(), Command::Compare),
            Action::Resolve { on, winner, merge } => {
                let (winner, clients) = (NAMES[usize::from(winner)].into(), LosersClients::Refuse);
                let resolution = Resolution { winner, merge, force: true, clients };
                self.command(on.into(), Command::Resolve(resolution));
            }
            Action::Release(on) => self.command(on.into(), Command::Release(self.copy(on))),
            Action::Verify(on) => self.command(on.into(), Command::Verify(0..u32::MAX)),
            Action::Promote { on, force } => {
                self.command(on.into(), Command::Promote { copy: self.copy(on), force });
            }
            Action::Peek { on, block } => {
                let block = block_number(block);
                self.command(on.into(), Command::Peek { whose: Whose::Peers, block });
            }
            Action::Accept(on) => self.command(on.into(), Command::Accept),
            Action::Empty(on) => self.command(on.into(), Command::Empty),
            Action::Format(on) => {
                let mut data = b"LUKS\xba\xbe\0\x02".to_vec();
                data.resize(BLOCK_BYTES, 0);
                self.request(on.into(), Request::Write { offset: 0, data: data.into() });
            }
            Action::ClientComes { on, cleanly, first, is_process } => {
                let key = if first { "first" } else { "second" };
                let who = Client {
                    key: key.into(),
                    is_process,
                    is_local: is_process,
                    name: key.into(),
                    program: None,
                };
                self.introduce_client(on.into(), cleanly, who);
            }
            Action::Evict { on, own } => {
                self.command(
                    on.into(),
                    Command::Evict(if own { Whose::Own } else { Whose::Peers }),
                );
            }
            Action::Unfence(on) => self.command(on.into(), Command::Unfence),
            Action::Withdraw(on) => self.command(on.into(), Command::Withdraw),
            Action::Delivery { on, has_arrived, lost_packets, acknowledged_bytes } => {
                let (lost_packets, acknowledged_bytes) =
                    (lost_packets.into(), acknowledged_bytes.into());
                let delivery = Delivery {
                    has_arrived,
                    lost_packets,
                    acknowledged_bytes,
                    ..Delivery::default()
                };
                self.report_delivery(on.into(), delivery);
            }
            Action::Freeze(on) => self.command(on.into(), Command::Freeze),
            Action::PauseResync(paused) => {
                self.command(0, Command::LimitResync { bytes_per_second: paused.then_some(0) });
            }
        }
        self.run_nodes();
    }

    /// Connects, and lets a few heartbeats pass.
    pub fn run_briefly(&mut self) {
        for _ in 0..3 {
            self.connect();
            self.settle();
            self.show_status();
            self.wait(Duration::from_millis(120));
        }
        self.settle();
    }

    fn copy(&self, on: bool) -> CopyId {
        self.nodes[usize::from(on)].copies().first().map_or(CopyId(0), |copy| copy.id)
    }
}
