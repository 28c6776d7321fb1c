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
Holds and fences still go by the key, and the program is not saved, so no format changes.

## A holder that is away

It keeps others out for its grace period, as it does those of the other node. Letting them in, and fencing the holder, corrupts nothing, but a nightly import would then overwrite a running guest whenever the daemon restarted.
The cost is that a live process which closes without `NBD_CMD_DISC` keeps the next one out for 30 s. A dead one does not.

## A volume that turns exclusive

Several programs may have it open then. The first to write keeps it, which as a rule is the one that made the file system. The others are fenced, as those of the other node are.

## Clients that are known by an address

No process can be seen behind one. The handshake shows a little: the kernel's client never asks for structured replies, and QEMU and libnbd do. That bit tells an import from a mount.
A fuller fingerprint was left out, since one program may negotiate other contexts on each connection. So QEMU and `qemu-img` under one address or certificate still count as one, and so do two `nbd-client`s with the same command line.

## Clients outside the daemon's PID namespace

The kernel gives no pid for those, so at first all of one user's counted as one program, and an import beside the holder exited 0.
Since Linux 6.9, the inode of `SO_PEERPIDFD` names the process in any namespace, and that is now its program. Its forks cannot be seen, so they are refused.
The key stays the user. With the inode as its key, the child of a fenced `nbd-client -persist` would pass for a new client.
So while the holder is away, and on older kernels, such clients have the limits of an address.

## What was wrong at first

The simulator found 4 of 1,500 runs in which an opening was refused for a holder whose grace period ended in that very turn.
