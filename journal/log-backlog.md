# A log that cannot stall a write

**The problem.** `log!` wrote to standard error on the event loop. The watchdog's test showed what that means: it
filled the log's socket in order to stick the loop. A stuck journald would have stopped every write at the next line.

**Options.** Only the last was built, and none was timed.

- Every line through a queue and a thread. One more thread in an idle node, and `kill -9` loses the last lines,
  which are the ones that the storm and an operator want.
- `O_NONBLOCK` on standard error. The flag is shared with whoever else has the stream, such as the shell.
- Chosen: write on the spot with a flag for that one call (`MSG_DONTWAIT`, `RWF_NOWAIT`). What is refused goes into
  a backlog of 1,024 lines, which has a thread until it is empty. An exit or a panic waits two seconds for it.

**Left as it is.** A plain file is written on the spot, so one on a hung disk still stops the loop. The service
logs to the journal. A daemon that ends with an error prints that last message with an ordinary, waiting write.

**A fault test changed.** The watchdog's test now holds the main thread with `ptrace`, and also checks that another
thread answers meanwhile. Its limits are the same.
It still fails for a daemon that feeds the watchdog from a second thread, and the test of a full pipe fails for one
that writes its log as before.
