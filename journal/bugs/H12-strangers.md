# H12: A stranger splits the pair, shuts out monitoring or raises a false alarm; root follows planted links; a node aborts `fleet`

Status: fixed
Found by: the review of fd06d48.

## How it showed

| | Cause | Fix |
|---|---|---|
| 1,000 TLS hellos at the NBD port split the pair | One turn made every handshake | Connections that have opened nothing get 0.5 ms of a turn |
| 16 silent connections shut Prometheus out | The newest caller was refused | It displaces the oldest caller of the busiest address |
| Seven bytes at the link's port raised `LINK_REFUSED` | An alert was believed from any address | Only the peer's address is believed, and only without a link |
| Root made or gave away files through the links of the node's user | Its commands kept root's rights | Commands that write run as that user, also if the directory itself is that user's link. The lock follows no link |
| A holder's long name aborted `fleet status` | A width of over 65,535 in `format!` | The table pads by itself |
| The README's example opened the volume to every local user | It used TCP | It uses a Unix socket in the node's own directory, and the guide says why |

## Cause

See the table.

## Fix

See the table.

## Tests

The four incidents in `strangers.rs` fail on fd06d48. `guide::the_readmes_example_opens_the_volume_to_no_other_user` fails with the old README. `a_node_cannot_crash_the_table_with_a_long_holder` was not run without its fix.
The four original cases pass. An independent tester found that `init` still followed a link whose name ended in a slash; that is fixed, and is in the test of root's commands.

## Cost

A flood can still delay a new client's handshake, and one from Prometheus's own address can still displace a scrape. A peer that dials from an address other than `peer` is named only in the log if it is refused.
The web server may have 128 threads instead of 16.
