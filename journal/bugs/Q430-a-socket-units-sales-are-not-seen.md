# Q430: A member that gets its listener from a socket unit has no sales

Status: fixed, for a socket that has its service's name
Found by: an independent tester.

## How it showed

A member took its TCP listener from `till.socket`, and sold 20 in a cut of both networks. The standby took over, and only did housekeeping.
When the two heard each other, the seller stopped, and its sales left the live volume.

## Cause

The daemon tells a member's listener by the control group in which it was opened, or else by its being newer than the start.
This one is opened in the socket unit's group, which was not looked at, and at the boot.

## Fix

The groups of socket units are read too, and `NAME.socket` stands for `NAME.service`. Any other socket is judged as before.

So one that names another service with `Service=` is still not seen. Only systemd knows that pairing, and the daemon does not ask it.

## Test

`a_member_may_get_its_listener_from_a_socket_unit` and `a_socket_units_group_is_found`. Under a real systemd, the tester's script failed before the fix. With it, the seller went on with 20 sales against 95 writes.

## Cost

None.
