# N155: A new disk's threads can miss their real-time priority

Status: fixed
Found by: a reading of the code.

## How it showed

It was not seen in a running daemon. A unit test on one core found that no thread of a new engine had its name yet when the engine was handed over.

## Cause

While a node has a client on its own machine, the threads that a write passes through get a real-time priority ([H13](H13-memory-pressure.md)). They are found by their names, and after an `attach` the node looks only once.
A thread sets its own name when it first runs, and has its parent's until then. The engine for machines without io_uring did not wait for that. Its threads could so be passed over, and the node could then stall under memory pressure.

## Fix

That engine now waits for its first thread, as the ring does. That thread starts all the others, so they have the name from their birth.

## Test

`the_threads_have_their_name_once_the_engine_is_there` failed without the fix.

## Cost

None.
