# Taking `Log` out of `Versions`

## The problem

`Versions` had 45 fields and 484 methods in 32 files, and every one of those methods could reach the memo's saves. Whoever wanted to remove a
sync had to read all of it. An earlier reorganisation had [moved files](layout.md), and the type had only grown.

## The choice

`Log` owns what every write touches: the store, the progress and its steps, the trails, the receipts, the memo's saves and their key. Its
fields are private to `log/`. It gets three settings and the time, and sees the history only as an argument. The order at a turn's end, and
all that a late memo calls for, are now inside it. `Saving` has no user outside `log/` and `durability/`.

It does not build the memo. `Versions` gives it the bytes of each note and each save, since those tell of copies, pins and the audit log.

## What was left

- `Versions` still changes the store through `store_mut`, and the progress through `progress_mut`, mostly at switches and meetings.
  Those go as copies, snapshots and imports get owners of their own.
- The write path still reaches `Log` through `Versions`. Handing it `&mut Log` was considered, and would have let any module change the
  volume, which only `writing` and `switching` may. So the rest of the crate can only read it.

`scripts/traces` gave the same 96 hashes before and after. It missed one slip: a note about the memo's outages was left out in the move, and only
a warning about dead code showed that. The note was put back, and the traces were compared again.
