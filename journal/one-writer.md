# One writer on a node

## The problem

An import beside a mounted file system destroyed it ([W2](bugs/W02-an-import-beside-the-mount.md)). The node must refuse it, but NBD does not say which connections belong together.

## The options

| Who may join a holder | Outcome |
|---|---|
| Nobody | Refuses `nbd-client -C`, nbdcopy and nbdfuse, which open four connections |
| The same process | Refuses fio, whose jobs are forked processes |
| The same process group, session or user | Lets the import in from the shell or the script that started the mount |
| The forking process, as the client's key | A worker that is killed would keep its hold and its fence for as long as its parent lives |
| **The same program, beside the key** | Chosen |

A *program* is the oldest ancestor that a process reaches by forks without `exec`, under one command name. `/proc/PID/stat` shows that to any user.
Holds and fences still go by the key, and the program is not saved.

## A holder that is away

It keeps others out for its grace period, as it does those of the other node. Letting them in, and fencing the holder, corrupts nothing, but a nightly import would then overwrite a running guest whenever the daemon restarted.
The cost is that a live process which closes without `NBD_CMD_DISC` keeps the next one out for 30 s. A dead one does not.

## A volume that turns exclusive

Several programs may have it open then. The first to write keeps it, which as a rule is the one that made the file system. The others are fenced, as those of the other node are.

## Clients that are known by an address

No process can be seen behind one. A TCP client on the node's own machine is found by its socket, but only if the daemon is root or its user. This is what else shows:

| Evidence | Tells apart | When |
|---|---|---|
| The *manner*: what the handshake asks for | The kernel's client, QEMU and libnbd | Always. The last four holders' are in the memo. One that has gone is fenced apart from its address |
| The address beside a certificate | Two hosts that share one | While the holder is connected |
| The socket's control group, from sock_diag | A guest from a shell or a timer on this machine, whoever owns them | The same. It may change in a process's life, so it is not saved |

At first only the bit for structured replies counted, since a program might ask for other contexts on each connection. No real client does, and one that did would only be refused.
The manner is not part of the key. That would have been less code, but the fences that users have stored would match nobody, and a client could slip past its fence by asking for something else.

A certificate from a second address may be a host that has moved. So the old connections are probed with keepalives, and the opening waits: 3 s of silence ends them and lets it in, and otherwise it is refused after 5 s.

Withholding `NBD_FLAG_CAN_MULTI_CONN` would let any second connection be refused, but breaks `nbd-client -C` and fio. Source ports and TCP timestamps belong to the host, not the program.

## Two `nbd-client`s with one command line

They share a key, since the child that reconnects must be fenced with its parent. But only a *forked* one is such a child. One that was started anew is refused while the holder has a connection, or while an older process with that line runs.

## What is left

| The server receives | In one run | In the other |
|---|---|---|
| QEMU's handshake, from the holder's address and certificate, and a fresh port | `qemu-img convert` beside the guest, which must be refused | The guest's QEMU with a second `-blockdev`, or reconnecting, which must open |
| A Unix connection with pid 0, and the holder's user, group and manner | An import from outside the daemon's PID namespace | The holder's further connection, before Linux 6.9; or its forked child's reconnect |

The guarantees state both, with the remedies: a certificate for each program, and the host's PID namespace.

## Clients outside the daemon's PID namespace

The kernel gives no pid for those, so at first all of one user's counted as one program, and an import beside the holder exited 0.
Since Linux 6.9, the inode of `SO_PEERPIDFD` names the process in any namespace, and that is now its program. Its forks cannot be seen, so they are refused.
The key stays the user. With the inode as its key, the child of a fenced `nbd-client -persist` would pass for a new client.
So while the holder is away, and on older kernels, such clients have the limits of an address.

## What was wrong at first

The simulator found 4 of 1,500 runs in which an opening was refused for a holder whose grace period ended in that very turn.
