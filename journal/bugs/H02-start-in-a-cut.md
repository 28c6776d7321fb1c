# H2: A node that restarts during a cut does not start

Status: fixed
Found by: the review of fd06d48.

## How it showed

A node that listened on the fibre's own address exited with "Cannot assign requested address" for as long as the fibre was cut. A name that could not be looked up did the same, and so did any failure of `http` or `admin`.

## Cause

`serve` treated every port as essential.

## Fix

An address that the machine lacks is bound with `IP_FREEBIND`. Beyond that, only NBD and the control socket are essential. The ports of `listen`, `http` and `admin` are opened by `daemon/ports.rs`, which looks names up on a thread and keeps
trying. Meanwhile health says `NOT_LISTENING`, and the link is made by dialling.

## Tests

`starting::a_node_restarts_and_sells_while_its_address_has_gone_with_the_fibre`, `starting::names_that_cannot_be_looked_up_stop_no_start` and `starting::ports_that_are_taken_stop_no_start_and_are_opened_once_they_are_free`.
All fail on fd06d48. The original case passes.

## Cost

A mistyped address or a port in use is now a warning instead of a refusal. Those three ports open after recovery instead of before it, so a caller is refused meanwhile instead of kept waiting.
