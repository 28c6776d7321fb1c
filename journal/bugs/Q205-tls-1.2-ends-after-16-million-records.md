# Q205: A connection with TLS 1.2 is cut off after 16.7 million records

Status: fixed
Found by: an independent tester.

## How it showed

With no fault, `nbdcopy` failed at 254 GiB, and a holder at the peak after 19 minutes. The log said `cannot encrypt message`.

## Cause

A key of AES-GCM is safe for 2^24 records. Version 1.3 then renews it, and 1.2 cannot.

## Fix

The node now chooses the suite, and in 1.2 prefers ChaCha20, which has no such limit. A client that offers only AES-GCM in 1.2 still has it, since to raise it would weaken the cipher.

No safe fix was found for that client. The limit could count bytes, since short records wear a key less, but a connection would still end after 256 GiB. The library has neither renegotiation nor CBC.

**Cost:** ChaCha20 takes more of the processor, for those clients alone.

## Test

`an_nbd_client_may_use_tls_1_2` checks the suite.
