# Fuzzing

The problem: four kinds of input come from outside the process (clients, the peer, the operator and
the disk), and a release build aborts on a panic. `make fuzz` runs six libFuzzer targets for ten
minutes, on stable Rust without sanitizers, with overflow checks and debug assertions. A run fails
on a panic, on 10 s for one input, on 128 MiB of heap, or on a node that spins.

## Getting past the checks

Random bytes do not make a meeting or a frame with the right hash. So `peer` and `disk` start from
nine pairs of disks that real nodes have made (`fuzz/src/scene.rs`), and the input says what to do
to them. Edits know `postcard`'s integers. A forged frame keeps its seed, which is its old hash
XOR that of its old payload, and the commits that name its hash are mended too. Neither target
knows the layout of a record or a message, so they need no corpus and follow the format.

## The last runs, after the fixes

libFuzzer's own figures. One process each at nice 19, on 32 cores with a load average of 35 to 50.
Seconds are wall time; by `time`, each had about 90% of a core or more. Each went on from the corpus
of earlier, shorter runs. `peer` and `disk` were built at 6d7d14b, the others at 9d3ec99.
None found anything.

| Target | Input | Seconds | Executions | Edges | Peak memory |
|---|---|---|---|---|---|
| `nbd` | Any bytes from a client, cut anywhere, with TLS off and required | 601 | 10,108,651 | 683 | 28 MB |
| `frames` | The link's framing, there and back | 601 | 1,092,593 | 289 | 35 MB |
| `peer` | Two real nodes, with messages edited, lost, doubled, replayed and made up | 661 | 171,108 | 11,348 | 36 MB |
| `control` | Queries, and the responses that the command line reads | 601 | 56,964,775 | 2,898 | 35 MB |
| `settings` | `twinvol.toml`, read and saved again | 601 | 6,282,336 | 3,927 | 38 MB |
| `disk` | Raw damage and re-hashed frames; then export, start, meet and write | 661 | 174,678 | 12,690 | 140 MB |

Edges include those of the libraries. Line coverage was not measured: `llvm-tools` was not at hand.

**Can it fail?** With `wire::require` made to accept everything, replaying the `peer` corpus broke
9 of its 13 conditions at least once, and ended in panics and in a store that would not reopen.

**Again at b3a1a08**, after the link gained its frames for key proofs: 25 minutes each from no corpus, on a busy machine, and nothing found.
In the table's order, 14.2 million, 3.1 million, 400,000, 161 million, 22 million and 396,000 executions.

## What earlier runs found

All but the last are in [bugs-found.md](bugs-found.md) under fuzzing.

- A forged map could share a slot between blocks, start a count at its maximum, or make a start
  allocate 266 MB. The first fix sized the bitmap by the file, and was not enough: the store grew
  the file to the forged slot, and the next start asked for 510 MB. It is now paged.
- A count from the peer overflowed in the status.
- toml_edit 0.23 panicked on five bytes.
- A node spun when a claim came after a forged "I lack nothing". 6a8f7da, made independently for
  an honest form of the same spin, fixed it.

## What failed

- Aiming a forgery by its receiver and two variant bytes: 21,000 executions of `peer` found
  nothing. With a forgery in every input, aimed by position, 67,000 found the overflow 48 times.
- An uninstrumented build, for speed (1,000 executions a second against 300): libFuzzer asserts
  when no input has coverage.

## Limits

- `peer` and `disk` are slow, and their coverage was still growing. They deserve hours.
- Their inputs are short, so they do not try floods. A peer with a trusted key can still send
  33 MiB of copy listings or history, or any number of requests, and nothing bounds that work.
  Such a peer can overwrite the volume anyway.
- TLS, the link's rendezvous, the HTTP server and the key files are not fuzzed.
