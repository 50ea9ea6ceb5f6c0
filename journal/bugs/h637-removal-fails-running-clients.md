# H637: `origins remove` of a running origin fails its clients (open)

- **Found by:** an independent test (a model).
- **Symptom:** each kept-alive connection got 503 after 1.5 s, which pacman does not retry. At light load one origin has all connections.
- **Cause:** the command does not drain the origin, and only a replaced process closes a connection instead of refusing its request.
- **Untried remedy:** drain it first, as SIGTERM does.
- **Test:** `scripts/test-regressions H637`, an expected failure.
