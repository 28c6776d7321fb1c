# N112: A newer backup ends the loss of a server that sold on after it

Status: fixed
Found by: independent testers of the fixes of N91 and N110.

## How it showed

A server was restored beside a node that had been down, and both reported a loss of unknown size. The operator then restored a newer backup, or the data that belonged to the first. The loss was logged as found, and health was OK, although the 100 sales after that backup were gone.

## Cause

If a meeting found both missing writes and a replaced machine, the loss of the writes stood for the machine too. It ended as soon as those writes came back.

## Fix

That loss now takes on the machine's name, on both nodes, so only an operator ends it (`add_machine_to_loss`).

## Tests

`a_newer_backup_does_not_end_the_loss_of_a_server_that_sold_on_after_it` fails without the fix. The testers' three cases pass.

## Cost

Such a loss needs an `accept` even if the original server comes back with everything.
