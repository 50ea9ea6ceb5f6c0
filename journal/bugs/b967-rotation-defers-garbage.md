# B967: while an origin is down, one failing key keeps all garbage in the bucket (open)

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** not reproduced. With one origin stopped and one key that cannot be deleted, no removed file's object should be released.
- **Cause:** garbage waits one hour for a silent origin. A failure moves the work on at least every 10 minutes, and each collector counts that hour anew.
- **Why it stays:** keeping the time across a collector's turns could cut the downloads of an origin that has answered in between. Each origin would have to track every other one's silence. It costs only storage, and `status` reports both faults.
- **Test:** none. A case that stepped the origins' monotonic clocks also failed in its control, because each step caused an election.
