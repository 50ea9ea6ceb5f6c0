# H637: `origins remove` of a running origin fails its clients

- **Found by:** an independent test (a model).
- **Symptom:** each kept-alive connection got 503 after 1.5 s, which pacman does not retry. At light load one origin has all connections.
- **Cause:** the command does not drain the origin, and only a replaced process closes a connection instead of refusing its request.
- **Fix:** the command first has the origin drain as before a restart in place. A draining origin whose barrier fails closes a used connection instead of answering 503. The origin takes clients again if the removal fails, or 60 s after the command has been interrupted, once it is a member with a leader.
- **Cost:** the removal of a running origin takes up to 15 s longer. An origin of release 0.5.0 is not drained.
- **Test:** `scripts/test-regressions H637`.
