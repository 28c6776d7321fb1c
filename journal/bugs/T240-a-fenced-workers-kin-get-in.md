# T240: A fenced worker's parent and siblings pass the fence

Status: fixed
Found by: an independent test of the clients.

## How it showed

A program's workers shared a cache, and one was fenced. If it had named itself, or its launcher had ended, another opened the volume and overwrote the other node's sale.

## Cause

[T137](T137-a-named-worker-passes-the-fence.md) looked only at the newcomer's forkers, and never at those of the fenced process.

## Why the checks missed it

They fenced only a program's first process.

## Fix

A fence covers every process that has the same eldest forker and the same session. A forker may end, so the fenced process is looked at again for each opening.

## What else was considered

Without the session, a fenced daemon would keep out every other daemon, since they have one adopter.

## Test

`a_fenced_workers_parent_and_siblings_are_fenced_too`.

## Cost

Orphans of two programs in one session share a fence, which is open as [T248](T248-a-new-nbdkit-inherits-a-fence.md). A few reads of `/proc` for each fenced process at each opening. As before, a fence ends with its process, and an orphan that begins a session of its own passes for another program.

## In 0.4.0

Sessions and adopters no longer count. While a fenced process lives, any forked newcomer needs a ticket: see [tickets](../tickets.md).
