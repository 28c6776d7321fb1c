# N50: A fence is forgotten once 64 other processes have the volume open

Status: fixed
Found by: an independent tester of the clients.

## How it showed

A holder was fenced, and the other node's client wrote. Later 64 processes had the volume open on the first node at one time. The fenced one was then let in, and wrote from its old cache.

## Cause

The list of clients in the memo had 64 places, and a new client took that of the oldest process, whatever its role.

## Fix

No client of an exclusive volume is forgotten to make room. The list may take 20 KiB of the memo, and beyond that a new client's writable opening is refused, with the next step.
On an exclusive volume that refusal also fences those whose hold has lapsed, as the newcomer's first write would have. Otherwise nothing would show them, and nothing could clear them.

At first that refusal also held for a volume with `access = auto` that had not turned exclusive, where nothing shows or clears those who have gone. A second independent tester found that
a raw volume then refused every new host for good, once 570 addresses had left without `NBD_CMD_DISC`. Such a volume has no holder and no fence, so the client that has been away longest now makes room, and is named in the audit log.
If the volume turns exclusive later and that client returns, it is a new client.

Two corners are left on purpose, and neither has a test. If a shared volume turns exclusive under more clients than fit, the writes of the rest are refused.
And if disks from several backups together bring back more than two full lists, the oldest entries are dropped, and named in the audit log.

## Tests

`a_fence_outlasts_any_number_of_other_clients`, with real processes. It was seen to fail without the fix. The original case now refuses the fenced client.
`hosts_that_have_left_a_raw_volume_keep_no_new_one_out` was seen to fail with the first fix alone. The second tester's case now lets all 700 hosts in.

## Cost

About 200 different processes or hosts can have a volume open for writing on one node, unless `access` is `shared`; before, 1,024 could, but only 64 were remembered. A memo with so many takes longer to save, which was not measured. No format changes.
