# A holder is a process or a ticket

## The problem

NBD gives a client no name, and a fence needs one. Release 0.3.0 made names out of addresses, certificates, users, control groups, command lines, sessions and the options of the handshake. Each was a guess, and each round of testing found two programs that passed for one (K21), one that passed for two (T240), or a stranger that inherited a fence (T248). A rebuilt server let its old holder in (K22), and a proxy hid a dead client (K23). Every fix had added a rule.

## The choice

A writer of an exclusive volume is a process that the kernel names, or it presents a ticket in its export's name. SCSI's reservation keys and Crucible's generation numbers do the same job. **A ticket that the node does not know is refused.** So a rebuilt node is safe, and so is forgetting, which ends the limit of 200 clients (K41). Unused tickets are kept only in memory, since a restore could otherwise make a used one look unused.

That took 490 lines out and put 330 in, with no new format.

| Client with a ticket | After a crash of the daemon | When the ticket is void |
|---|---|---|
| QEMU with `reconnect-delay` | Writes on | EIO once the delay ends |
| nbdkit with `retry` | Writes on | Fails after its retries |
| libnbd, nbdcopy, qemu-img, nbdfuse, fio with four jobs | Open again | Are refused |

| Option | Why not |
|---|---|
| Tickets for every writer | The service, a local QEMU and `nbd-client` would all break, although the kernel names them exactly |
| A ticket for each certificate | Two programs of one host still share it |
| Saving unused tickets | See above |

## What the first version got wrong

- **A dead client and its successor have the same ticket,** since it is in the host's settings. With socat stopped on a write, the first version let that write land on the successor's.
  - Closing the earlier connection at each opening is the simplest rule. It fails fio's jobs, which open at different times and ignore `NBD_FLAG_CAN_MULTI_CONN`, and it lets a probe end a mount.
  - Grouping the connections that opened before the first request has a race with fio, and misses a client whose first request is the delayed write. Grouping by time is a guess.
  - So a connection is closed only where it would change what a later one has seen, and the export no longer offers several. One range for each connection bounds the memory, and errs towards closing. The rule is in the daemon, so the simulator does not see it; its clients have no tickets yet.
- **Under `hidepid`, a process was nameless.** The service cannot be given a ticket, so such a depot would have stopped at the upgrade. The socket still gives the pid, which is a fact. A later process with that pid inherits at most a fence, or a hold for which it has no stale cache.
- **A ticket could end unused,** if the hold was taken between its opening and the memo's save.

## Processes from before a rebuild

A node that finds itself new beside a peer that has mirrored before, or restored, notes when its own process started, in ticks since the boot. An older process that it does not know is refused. That needs no wall clock, ends with the boot, and fits the place in the memo where 0.3.0 kept handshakes.

Refusing such processes on every new node was rejected: a program that makes a pair and then writes to it would fail. A stand-in entry among the fenced clients was rejected too, since `status` would show it after each replaced server. Code that sent away a process which had opened before the first meeting was written, and deleted when its test passed without it: the rule on stale caches fences that one already.

## What is still inferred

- `first_of_program` takes a fork with its parent's command for that parent's worker. Without the name, all of init's orphans would be one program. Without the function, fio's jobs could not share the plain name. A wrong guess lets two forks of one command write together.
- `kin_of` takes any fork for a possible heir of a fenced process's cache. A wrong guess refuses, and a ticket gets past it.

## The exact rules, as of 829a8b69

| Client | Without a ticket |
|---|---|
| On the Unix socket | Opens |
| On local TCP, as the daemon's user, or beside a daemon that runs as root | Opens |
| On local TCP otherwise, on another host, or outside the daemon's PID namespace | Is refused |
| A forked process, while a fenced process lives | Is refused, unless its own program has been let in since |
| A process that may have been forked by one that has since ended and lost the hold | Is refused until it restarts, unless its own program has been let in since |
| A process that is older than the node's rebuilding or restore | Is refused until it restarts, unless the node still knows it |

The fence of an `nbd-client` lasts until the next boot or `hold --unfence`, and stops only forked
processes. Where `/proc` has `hidepid`, each process counts as a program of its own and as a fork, and
its age is unknown. Use a ticket there, and for a program that goes on forking and ending with its cache.

## What is left

The plain name protects a process, and not a cache. A resumed guest and one that boots send the same bytes from a new process, and a local proxy's clients all look like that proxy. The age of a process that `/proc` hides is unknown. Two nodes that are both rebuilt look like a new pair.
