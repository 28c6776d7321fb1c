# Reporting a server that comes back new

## The problem

A holder sold through a cut, and its server was destroyed and rebuilt. Both nodes then said OK ([W3](bugs/W03-a-rebuilt-seller-is-not-reported.md)). Only a survivor that had itself been down reported a new machine. But having run all along shows only what the survivor had at the cut, and nothing of what the other did afterwards.

## Whom to report

These were weighed by reasoning. Only the last was built.

| Option | What it misses |
|---|---|
| A peer that held the volume at the cut | A standby that took over in the cut, and every shared volume |
| A peer that fell silent, or had clients | One that closed the link: it left a slow link, a firewall sent resets, or it was restarted in a cut |
| All but a peer that stopped cleanly | The two runs below |
| Every new or restored server | Nothing. It costs an `accept` after each planned replacement |

In one run a standby is stopped and rebuilt. In the other it is stopped, the fibre is cut, and it is started, sells, and is destroyed and rebuilt. The survivor gets the same bytes in both, and the second has lost sales. Whoever rebuilds a server is there to answer the question, and an auditor later is not.

Copied files at first passed beside a node that had run ever since: the data always, and the memo if its node had left idle. That kept the runbook's promise of a move without a report, and it hid sales.

| Copied | In one run | In the other |
|---|---|---|
| The directory | A standby stops, and its files are moved | It stops, is backed up, sells in a cut, and is copied back |
| Only the data | The same, with the data | The same, but a snapshot takes the memo's disk back, which leaves no trace |

Both disks and the link carry the same bytes in each pair. So no copy has a proof that nothing was sold, and every one is reported. A memo that is ahead of its data is no proof either: it may be a later snapshot. That took a rule and a kind of parting out.
A new, empty data disk beside a memo that shows no sign of a copy is not reported. If that memo was rolled back unseen, it is the stated limit of snapshots.

## How to report it

| Option | Why, or why not |
|---|---|
| As a loss of unknown size | A loss stops backups from replacing an image, and claims as a fact what is as a rule untrue. Scripts that read `losses` would see one at every replacement |
| A flag in each loss | A step of the memo's format, and those scripts would still see it |
| A list, an alarm and audit entries of its own | Chosen. In the memo and on the link it is a loss whose id has a flag, so it is saved, told and accepted by the same code, and no format changes |

It is critical, since a warning is what the old advice said to pass over.

A survivor that was the first to go still reports a plain loss: its own volume may be days old, and an image may be newer. One that saw its peer go, and was restarted while it waited for the new server, must not lose its backups for that. So the store notes how the last session ended (`versions/parting.rs`). That note rides with the next commit, and nothing is added to a write.

The first try reported every new pair, since each memo's file is younger than a meeting that never was. Only real daemons showed that. A node that has never had the volume now judges no memo.

An earlier `accept` of `WAS_DOWN` does not cover the report. The peer may have been selling in a cut as it was given.
