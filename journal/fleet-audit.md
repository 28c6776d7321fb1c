# One audit for all depots

## The problem

An audit of 300 depots took 2,400 commands as root, somebody had to keep 600 pins, and a log burnt with its server.

## The choices

| Question | Chosen | Not chosen |
|---|---|---|
| What is the pin? | The archived log itself, which only grows | A file of heads: one more thing that a crash can leave behind its log |
| What travels? | The asker names its length and hash, and gets what follows, or else the log's start | Only an offset: an old entry that was edited on the node would go unseen |
| How does a log grow there? | A copy is extended, synced and renamed | Appending: after a power loss at head office, a torn tail would pass for tampering at the depot |
| What is open? | What a node's status still lists. The logs give the steps and the names | The logs alone: an `accept` is in one log only, and that server may be gone |
| A log that was replaced | Every later audit fails, until somebody accepts it with a reason | Reporting it once: a nightly job's one failure is easily missed |

A case whose end no log shows is *unexplained*, and not closed. So a mistake in matching entries gives an alarm, and hides nothing.

## Measured

`experiments/fleet/audit.py`, once, with 600 real daemons on loopback, and the archive on tmpfs. Each log had 3.7 MB, which is 90 days of 40 cuts.
The first audit took 9.5 s, and the next 4.4 s. The 32-core machine had a load of over 100, so these are upper bounds. A real network was not tried.

Each audit verifies the whole archive again, so its time grows with the logs. At that rate a minute is reached after about three years of 40 cuts a day at every depot.

## What an independent test found

Three wrong answers, before any release had it. A second loss of one memo was merged into the first, since equal sentences counted as one step. A copy that was released
without being settled counted as closed. And an acceptance went by the finding's words, so it also hid a later one. Each now has a step or words of its own.
