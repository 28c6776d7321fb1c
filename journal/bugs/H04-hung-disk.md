# H4: A hung disk hangs the event loop, or locks out `attach`

Status: fixed
Found by: the review of fd06d48.

## How it showed

On ext4, a read slept on the event loop for as long as the disk hung, so nothing was served through the peer. On a file system that hangs in `statfs`, `health` said `DAEMON_DOWN`, and after 64 checks the control socket refused every command.
On an idle node, `attach` was refused because the disk was "still in service". An `attach` that was stuck on the hung disk kept every later one out.

## Cause

io_uring started operations on the caller's thread. Each report asked the file system from its own thread. A node learnt of a hang only from its own work. One lock covered every `attach`.

## Fix

- Every operation goes to the kernel's workers.
- Only the gauge's thread asks the file system, and a report waits 2 s for it at most.
- When the gauge is stuck, or `attach` is asked of a disk in service, the node makes a commit. That either succeeds or shows the disk to be hung.
- An `attach` keeps out only those of the same directory, and only the latest may finish. A new store is made through a descriptor of the directory that was found empty, so an `attach` that wakes late cannot format its successor's disk.

## Tests

The four incidents in `hangs.rs`. The two of `attach` fail on fd06d48. So does `an_idle_node_whose_file_system_hangs...`, but sooner, since that file system has no `fallocate`.
`the_engine_does_not_wait_for_a_hung_disk_whose_extents_are_not_in_memory` fails without `ASYNC`.

Of the review's three scripts, `hung_disk_loop.py` passes. `hung_statfs.py` and `hung_statfs_idle.py` are wrong: they unmount the hung disk and run `attach` without mounting a new one, which is refused since [L17](L17-a-missing-mount.md).
With a `mount` before the `attach`, both fail on fd06d48 and pass on 4758c70.

## Cost

Each operation takes a hand-over to a kernel thread. [An earlier measurement](../write-path.md) found the two ways alike at 15,000 writes a second; it was not repeated. A needless `attach` costs one commit. The tests need `bindfs`.
