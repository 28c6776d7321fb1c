# Retiring a server

The command is not in the product. [The patch](../experiments/retire.patch) has it, with its tests.

## The problem

[Every new server is a possible loss](possible-losses.md), so a hardware refresh of 300 depots meant 600 critical alarms, each accepted by hand. People learn to accept those unread.

The alarm is right. A standby that was stopped and rebuilt, and one that was stopped, started in a cut, sold and was rebuilt, look the same to the survivor.
So no note on the survivor alone can end it. The second run must be made impossible.

## The options

They were weighed by counterexample, and only the last was built.

| Option | Verdict |
|---|---|
| The survivor accepts the next possible loss in advance | It hides the second run |
| The old node empties its disk | It cannot sell then. But a kill midway leaves one disk, a mistake costs a whole resync, and the new machine still needs a note on the survivor |
| The old node hands its memo to the new one, in the token | A memo whose file is new is just what gives a restore away |
| The old daemon marks itself, ends, and refuses to start | A kill between its mark and the survivor's could never be repaired, since that takes the link |
| A write-off with a made-up id, which needs no new format | 0.3.0 would pass it on and ignore it, nothing could carry a refusal, and only the last 128 are kept |
| The survivor remembers it only while it runs | Nothing to store, and no rollback brings it back. But a reboot during the swap raises the alarm |
| **The old node loses its right to write, and goes on mirroring. Then the survivor notes that** | Chosen. Both disks stay current until the switch is thrown, and `--undo` is the same exchange in the other order |

Both marks are one byte of the hold's part of the memo, which 0.3.0 passes over. They are set only by a message that it does not know, so beside it the command is refused.

## The rules

- The survivor's mark exists only while the other's does. Each step waits until the last is durable.
- A retired node cannot be talked into writing alone: not by `accept`, nor `--undo` without the link. An operator's word would be the second run again.
  If the survivor burns meanwhile, a new server joins the retired one, and serves.
- The mark excuses one machine, which must be blank, and it is gone before that can be filled.
- A peer that is neither blank nor retired has gone back to before its retirement. That is reported even if nothing else shows it, which makes this stricter than before.
- It removes only the *possible* loss. A survivor that did not see the other go, or is itself restored, reports what it did before.
- The command first runs `verify`, since a block may have rotted unread on the disk that is to be the only one.

## What it cannot see

Both need a rollback of a whole machine, and then the destruction of the only evidence, before the two nodes meet:

- A backup of the old server from before its retirement is started in a cut, sells, and is destroyed.
- The survivor is rolled back, without a trace, to between the old server's end and the new one's first meeting, and the new one is destroyed.

## Tests

The simulator cuts, crashes and powers off each node at every step of the command, of its undoing, and of the successor's first meeting. Five planted bugs are in `scripts/planted-bugs.toml`.
Its random schedules do not retire anybody. On real daemons, `retiring::` follows the guide under load, and kills each node during and between the steps.
