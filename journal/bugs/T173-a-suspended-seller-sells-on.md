# T173: A seller whose guest was suspended beats the one that took over

Status: fixed
Found by: an independent test of the service, on two guests.

## How it showed

A hypervisor paused the seller's machine, and resumed it in a cut after the takeover. It sold on, and at the meeting the other seller stopped.

## Cause

Such a pause stops the guest's clocks, so it knew of no outage. The installed tests froze the emulator, which stops none.

## Fix

The runner also reads the hardware clock, which goes on. A bid waits for a report that was made on its link.

Comparing the two nodes' times apart would work only at the meeting, and would not say when the pause was.

## Test

Installed, `suspended_in_a_cut`. With the hardware clock left out, it fails: the woken seller had not stopped after 120 s.

## Cost

Two sellers settle up to 0.2 s later. Setting the hardware clock forward by `--takeover` counted as an outage, until [T211](T211-setting-the-clock-costs-the-seniority.md). A guest whose hardware clock stops too, or that has none, still cannot tell.
