# H11: a stalled log hung nodes

**Found by:** the libraries and monitoring testers (models).

**Symptom:** With a blocked standard error, downloads hung. After SIGHUP with a blocked access log, an origin ignored SIGTERM and
SIGINT.

**Cause:** Each thread wrote its own messages. A reload waited for the access log's mutex on the task that handles signals.

**Fix:** Servers send messages, and those of panics, through the access log's queue and writer thread. A reload opens the files on
a blocking thread and sends them to the writer.

**Cost:** SIGKILL loses the messages that are still queued. An exit waits up to 1 s for them.

**Test:** `scripts/test-regressions H11`.
