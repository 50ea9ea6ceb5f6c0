# T782: the workload of `test-promises` rolled back to the wrong generation

- **Found by:** a run of `edges-first`, `origins-first` and `faults-bucket`.
- **Symptom:** hundreds of stale responses were reported, in bursts after a `rollback`.
- **Cause:** the workload took the last "generation N" in a command's output for its result. A list that is doubted now names another command's generation on standard error.
- **Fix:** it reads "generation N confirmed". No check has changed.
