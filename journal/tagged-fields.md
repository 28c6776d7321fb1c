# Tagged fields, and a protocol that the nodes agree on

## The problem

`postcard` knows fields by position, and TLS offered exactly one protocol. So each of sixteen protocols was an outage:
nothing was mirrored until both nodes ran it, and the clients could not be moved meanwhile. The hello had 37 fields in one
structure, and `meeting.rs`, `messages.rs` and `session/state.rs` each changed in 36 of 205 commits.

## The encoding

`experiments/tagged-fields` encodes a model of 4,096 generations, and a pulse, which goes ten times a second.
Times are the range of three runs' medians, on 32 cores with a load above 30.

| | History | Encode, ms | Decode, ms | Pulse |
|---|---|---|---|---|
| `postcard`, no tags | 235 kB | 0.38 to 0.42 | 2.3 to 2.4 | 25 B |
| **`minicbor`, numbers as tags** | 253 kB | 0.83 to 0.89 | 2.2 to 2.8 | 39 B |
| `rmp-serde`, names as tags | 425 kB | 0.46 to 0.85 | 1.7 to 2.8 | 157 B |
| `ciborium`, names as tags | 425 kB | 0.64 to 0.97 | 5.1 to 5.7 | 158 B |

Names would have needed no annotations. But they cost 80% more, and renaming a field would break the link.
With numbers, one type can have a stored form and a tagged one that do not disturb each other, so eight twins could go:
`Tip`, `GenerationId`, `WriteNumber`, `CopyId`, `Receipt`, `Asker`, `Access` and `Verification`. Tips and askers are checked as they are read.
The twins that remain are checked as a whole, or tell the peer only a part. Protocol Buffers were not tried: they have no required
fields, so a hello without a tip would pass for an empty volume.

Writes, confirmations, reads and resync batches stay in `postcard`, byte for byte. Each send now also tests one bit.
Block sets and lists of hashes stay in `postcard` too, inside a tagged field.

## A real meeting

Two nodes in one process, with disks in memory and a full history, from the link to `connected`. Each time is the
fastest of 101 meetings, with the median in brackets. The three builds ran side by side, three times, on the same busy machine.

| | Hello, new node | Hello, full | Both nodes' time, ms |
|---|---|---|---|
| No tags | 69 B | 248,642 B | 18.2 (20.5), 18.3 (23.8), 15.9 (18.1) |
| **Tags** | 173 B | 272,270 B | 22.9 (42.6), 17.8 (20.4), 20.5 (22.0) |
| Tags, with each generation's parents as a flat list | | 272,270 B | 20.0 (23.4), 19.2 (22.7), 22.4 (24.5) |

Six earlier runs under more load gave 19 to 25 ms without tags, and 24 to 40 with. I blamed the trees that are built for each
generation's parents, but the flat list gained nothing, and was not kept. What would help is a hello that has only the new generations.

## Agreeing

| Option | |
|---|---|
| A list of protocols in TLS | A refusal there cannot name a release, and the simulator would not see it |
| A greeting of its own, before the hello | One more message would move every seed of the simulator |
| **A greeting around the hello** | It has the release, the range and the known messages. The hello is bytes inside it, so a distant release's need not be readable |

The price is that a hello is sent before the protocol is known, so it must suit the sender's oldest.

The known messages are a bit for each, derived from the enums. A list of features kept by hand would be forgotten one day.
Silently dropping a message that the peer does not know could leave a gap in a feed. So `send` ends the link instead,
and only `offer` drops.

A field of protocol 17 has no default, unless it is an `Option`. Every later one must, and the golden test enforces that by reading the old bytes before it writes new ones.

## Checks

- Naming the timers and splitting the status left all 120 of the simulator's traces as they were. With tags, 117 are the same, apart from the release
  in the line of settings. The other three part at a meeting. The simulated link charges by whole blocks, so a longer hello is the likely cause.
- `make test-rolling` runs real daemons against builds with another field, part of the hello, message and protocol.

## What stays

`Query::ResolveWhileAwaited` looked like a name that only old programs need. But installing over 0.1.0 restarts nothing, and that daemon
would carry out a `ResolveExactly` after its caller had interrupted it. It can go once 0.1.0 is no longer upgraded from.
`Trail::told` was never on the link. It is in a stored note, for stores of format 5.

## A change of format

The greeting names the newest store and memo that its program reads, and `Out::formats` gives the newest that both do. This release writes one format of each, so it has nothing to hold back.

| Option | |
|---|---|
| Send nothing, and let a later release take silence for these formats | It works, but only until that release forgets |
| A switch in the memo's writer now | No release could use it yet, and a store changes only at a start, so it would serve half of the cases |
| **Announce them, and leave the switch to the release that needs one** | Chosen. The later build of `make test-rolling` has one for its memo |

There, the node that was upgraded first goes back after a stop and after a kill, each time with a sale that only it has. Once both have met as the later build, this one refuses to start, and changes nothing.
No later build with another *store* was made.
