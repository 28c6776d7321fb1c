# L8: a client that was away when the volume turned exclusive is never fenced

Status: fixed
Found by: the review of fd06d48.

## How it showed

A client wrote to a volume that was still shared, and its node went down. The other node's client made a file system and sold. The first client came back with its cache, and overwrote the sale.

## Cause

Nobody was remembered until the volume was exclusive.

## Fix

While `access` is `auto`, every client that opens for writing is put in the memo, and the rule of [L4](L04-empty-under-a-holder.md) applies to it from the moment that the volume turns exclusive. It is let in at once, but its reads wait until the memo has it, so no crash forgets a client that has a cache.

## Tests

`a_client_that_was_away_when_the_volume_turned_exclusive_is_fenced`, which is the original case, and was seen to fail without the fix. The story `a-format-through-the-peer-is-cut-short` failed on the first form of the fix, which let a client go on knowing the peer's volume after a cut.

## Cost

On an `auto` volume, each opening for writing and each clean leave saves the memo, and the first read waits for that. It was not measured.
A remote client that left uncleanly at any time before the volume turned exclusive is fenced then, and its address needs `hold --unfence`.

## What the simulator still shows

In about one of 20,000 seeds of `--holds`, a client is fenced without need: it makes the file system while the other node's client writes, and its node is killed before it has noted that. It costs no write.
