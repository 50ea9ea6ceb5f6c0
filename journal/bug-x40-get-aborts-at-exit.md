# X40: `get` once aborted after it had printed its result (open)

- **Found by:** the fault suite's seed 1, on a development build. It fails `every_kind_of_fault_keeps_the_guarantees`.
- **Symptom:** `get` printed its message for a 404, and then ended with SIGABRT instead of exit code 7, without a panic message.
- **Suspected cause:** the content connection's handshake still runs on another thread while `exit` runs aws-lc's destructors, which free its random generator.
- **Failed attempt:** 17,993 such commands did not reproduce it, so there is no test and no fix yet.
- **Left to try:** delaying the exit after those destructors to reproduce it, and then ending the process with `_exit`.
