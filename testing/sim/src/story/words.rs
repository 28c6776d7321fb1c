//! How a step's arguments are spelt. Copies and frozen images have random names, so a story counts
//! them instead, from 0 for the newest.

use std::ops::Range;
use std::time::Duration;

use twinvol_mirror::{Command, CopyId, Export, LosersClients, Resolution, Whose};

use crate::{Side, World};

pub(super) trait Word: Sized {
    /// `name` is the argument's, for values that do not speak for themselves.
    fn say(&self, name: &str, world: &World) -> String;
    fn hear(word: &str, name: &str, world: &World) -> Option<Self>;
}

fn value<'a>(word: &'a str, name: &str) -> Option<&'a str> {
    word.strip_prefix(name)?.strip_prefix('=')
}

macro_rules! plain_words {
    ($($type:ty),*) => {$(
        impl Word for $type {
            fn say(&self, name: &str, _: &World) -> String {
                format!("{name}={self}")
            }

            fn hear(word: &str, name: &str, _: &World) -> Option<Self> {
                value(word, name)?.parse().ok()
            }
        }
    )*};
}

plain_words!(bool, u8, u32, u64, usize);

impl<T: Word> Word for Option<T> {
    fn say(&self, name: &str, world: &World) -> String {
        self.as_ref().map_or(format!("{name}=none"), |it| it.say(name, world))
    }

    fn hear(word: &str, name: &str, world: &World) -> Option<Self> {
        if value(word, name) == Some("none") {
            Some(None)
        } else {
            T::hear(word, name, world).map(Some)
        }
    }
}

impl Word for Side {
    fn say(&self, _: &str, _: &World) -> String {
        self.to_string()
    }

    fn hear(word: &str, _: &str, _: &World) -> Option<Side> {
        Side::BOTH.into_iter().find(|side| side.to_string() == word)
    }
}

impl Word for Duration {
    fn say(&self, _: &str, _: &World) -> String {
        format!("{self:?}")
    }

    fn hear(word: &str, _: &str, _: &World) -> Option<Duration> {
        duration(word)
    }
}

/// The inverse of `Debug`, to the nanosecond.
pub(super) fn duration(word: &str) -> Option<Duration> {
    let units = [("ns", 0), ("µs", 3), ("ms", 6), ("s", 9)];
    let (number, digits) =
        units.into_iter().find_map(|(unit, digits)| Some((word.strip_suffix(unit)?, digits)))?;
    let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
    let nanos = format!("{whole}{fraction:0<digits$}").parse().ok();
    nanos.filter(|_| fraction.len() <= digits).map(Duration::from_nanos)
}

impl Word for Range<usize> {
    fn say(&self, name: &str, _: &World) -> String {
        format!("{name}={self:?}")
    }

    fn hear(word: &str, name: &str, _: &World) -> Option<Self> {
        let (start, end) = value(word, name)?.split_once("..")?;
        Some(start.parse().ok()?..end.parse().ok()?)
    }
}

impl Word for CopyId {
    fn say(&self, _: &str, world: &World) -> String {
        world.oracle.known_copies().iter().rev().position(|it| it == self).say("copy", world)
    }

    fn hear(word: &str, _: &str, world: &World) -> Option<CopyId> {
        let age: Option<usize> = Word::hear(word, "copy", world)?;
        let copy = age.and_then(|age| world.oracle.known_copies().into_iter().nth_back(age));
        Some(copy.unwrap_or(CopyId(0)))
    }
}

fn frozen_images(world: &World) -> impl Iterator<Item = u64> {
    Side::BOTH.into_iter().flat_map(|side| world.oracle.frozen_images(side)).rev()
}

impl Word for Export {
    fn say(&self, _: &str, world: &World) -> String {
        match *self {
            Export::Volume => "volume".into(),
            Export::Now => unreachable!("a story takes its instants by `Freeze`"),
            Export::Copy(copy) => copy.say("", world),
            Export::Frozen(image) => {
                frozen_images(world).position(|it| it == image).say("frozen", world)
            }
        }
    }

    fn hear(word: &str, _: &str, world: &World) -> Option<Export> {
        if let Some(age) = <Option<usize>>::hear(word, "frozen", world) {
            let image = age.and_then(|age| frozen_images(world).nth(age));
            return Some(Export::Frozen(image.unwrap_or(u64::MAX)));
        }
        let copy = CopyId::hear(word, "", world).map(Export::Copy);
        copy.or((word == "volume").then_some(Export::Volume))
    }
}

/// The commands that are spelt as in Rust.
fn plain_commands() -> impl Iterator<Item = Command> {
    use Command::{Accept, Compare, Empty, Evict, Freeze, Stop, Unfence, Verify, Withdraw};
    [
        Accept,
        Compare,
        Empty,
        Evict(Whose::Own),
        Evict(Whose::Peers),
        Freeze,
        Stop,
        Unfence,
        Verify(0..u32::MAX),
        Withdraw,
    ]
    .into_iter()
}

impl Word for Command {
    fn say(&self, _: &str, world: &World) -> String {
        match self {
            Command::Resolve(Resolution { winner, merge, force, clients }) => {
                format!("Resolve {} merge={merge} force={force} {clients:?}", Side::named(winner))
            }
            Command::Promote { copy, force } => {
                format!("Promote {} force={force}", copy.say("", world))
            }
            Command::Snapshot(name) => format!("Snapshot {name}"),
            Command::Release(copy) => format!("Release {}", copy.say("", world)),
            Command::Thaw(image) => format!("Thaw {}", Export::Frozen(*image).say("", world)),
            Command::LimitResync { bytes_per_second } => {
                format!("LimitResync {}", bytes_per_second.say("bytes_per_second", world))
            }
            Command::Grow { size_bytes } => format!("Grow {size_bytes}"),
            plain => format!("{plain:?}"),
        }
    }

    fn hear(words: &str, _: &str, world: &World) -> Option<Command> {
        use LosersClients::{Disconnect, Keep, Refuse};
        Some(match Vec::from_iter(words.split(' '))[..] {
            ["Resolve", winner, merge, force, clients] => Command::Resolve(Resolution {
                winner: Side::hear(winner, "", world)?.name().into(),
                merge: Word::hear(merge, "merge", world)?,
                force: Word::hear(force, "force", world)?,
                clients: [Disconnect, Keep, Refuse]
                    .into_iter()
                    .find(|it| format!("{it:?}") == clients)?,
            }),
            ["Promote", copy, force] => Command::Promote {
                copy: Word::hear(copy, "", world)?,
                force: Word::hear(force, "force", world)?,
            },
            ["Snapshot", name] => Command::Snapshot(name.into()),
            ["Grow", size] => Command::Grow { size_bytes: size.parse().ok()? },
            ["Release", copy] => Command::Release(Word::hear(copy, "", world)?),
            ["Thaw", image] => match Word::hear(image, "", world)? {
                Export::Frozen(image) => Command::Thaw(image),
                _ => return None,
            },
            ["LimitResync", limit] => Command::LimitResync {
                bytes_per_second: Word::hear(limit, "bytes_per_second", world)?,
            },
            _ => plain_commands().find(|it| format!("{it:?}") == words)?,
        })
    }
}
