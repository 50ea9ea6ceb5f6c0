# X23: a failed thread creation aborted nodes

**Found by:** the libraries tester (a model).

**Symptom:** At the thread limit, origins and edges aborted with "OS can't spawn worker thread".

**Cause:** tokio's `spawn_blocking` panics if it can start no thread and its runtime has no blocking thread, as after 10 s without
disk work. If one exists, it queues the task.

**Fix:** Each runtime keeps one parked blocking thread, and a periodic empty task keeps another that runs the queue. Publishes
fail at the limit, and work afterwards.

**Rejected or left:** An unlimited keep-alive would hold the threads of every burst, and so keep a process at its limit.

**Cost:** Up to five idle threads per runtime.

**Test:** `scripts/test-regressions X23`.
