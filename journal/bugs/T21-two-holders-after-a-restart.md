# T21: Two programs write to an exclusive volume after a restart

Status: fixed
Found by: an independent test of the clients.

## How it showed

Two QEMUs had the volume open as it was made exclusive. The daemon restarted before either wrote. Both came back, and both went on writing.

## Cause

That the first writer had yet to be chosen was kept only in memory. The choice also passed over a rival that had no connection just then.

## Why the checks missed it

In their tests, the write that made the volume exclusive was also the one that chose.

## Fix

The hold saves `has_rivals`. The first write then fences every holder that is not known to be of its program, connected or not. Several holders that 0.2.0 has saved are compared too, if they are connected. [T83](T83-two-holders-after-an-upgrade.md) has since replaced that flag.

## What else was tried

It cannot be derived from `has_written`, which may date from before the volume was exclusive.

## Test

`of_two_programs_that_were_open_before_only_one_writes_after_a_restart`.

## Cost

One byte at the end of the saved hold, which 0.2.0 skips. In this case a worker of the winning program that comes back late is fenced too.
