# T136: A dead client's delayed write undoes a trim of its hole

Status: fixed
Found by: an independent test of the fixes for K23 and T85.

## How it showed

The peer trimmed the hole in a cut, and the write arrived after the meeting.

## Cause

A node that led after that meeting heard of the spared holes only for writes that sat through a pause.

## Why the checks missed it

T85's test had a pause, and K23's had no cut.

## Fix

Such a hello also makes every older TCP write wait for its client.

## What else was tried

Nothing.

## Test

`a_write_waits_for_its_client_if_the_peer_has_discarded_its_hole_in_a_cut`.

## Cost

One question for each TCP client after such a meeting.
