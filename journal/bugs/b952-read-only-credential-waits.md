# B952: with a read-only credential, every command waited a second for a silent origin

- **Found by:** the tester of the cluster identity's fixes (a model).
- **Symptom:** with one of three origins paused, ten `ls` in a row each took over 1 s. Release 0.5.0 does not wait.
- **Cause:** [L613's](l613-command-confirms-at-other-cluster.md) survey noted the silent origins beside the certificate. A mounted secret, or another user's directory or file, cannot be written.
- **Fix:** the note is in the user's cache directory, with the publisher's other disposable files.
- **Cost:** a job that keeps no cache between its runs still waits in each.
- **Test:** `B952`.
