# Waiting for the last disk

A disk that hangs for 5 s takes its node out of the pair, so that clients go on through the peer. Without a peer, that gave EIO, and a stall of 8 s ended all sales until someone mounted again ([S1](bugs/S01-a-stall-of-the-last-disk.md)).

Only the last option was built. The others were judged by reasoning.

| Option | |
|---|---|
| Raise `disk_timeout` | A level pair would wait as long before it used its good disk |
| Wait for ever | That was [H11](bugs/H11-a-hung-disk-never-answers.md): nothing can be unmounted |
| 120 s from the start of the hang | A node that has sold through its peer for an hour would fail a write at the first short cut |
| **120 s from each request's arrival** | It needs no state, and the oracle can check it. But on a disk that never returns, each new request waits 120 s too. A stop ends that at once, as do `attach` and `accept` |

The node is `failed` after `disk_timeout` as before, and tells its peer the same. Only the error is put off. So the time for going to the peer can be shortened without touching this one.

- A lone write that the store has taken stays there, and is acknowledged when its commit ends.
- A write that waits in the queue is [late](late-writes.md) for as long as it does, so it cannot land on one that the peer has made meanwhile.
- A guest's write waits likewise for a memo that hangs, while the data disk is out and for `disk_timeout` afterwards. Beside a working data disk it would keep the feed from starting, and so hold up the peer's clients.
- A disk or a memo that gives an error is not waited for. Nor do operators' commands wait, or the opening of a new holder.
