# B50: A majority of edges that dies during an outage of all origins stays in DNS for 8 s after it (open)

- **Found by:** the copies tester (a model). Release 0.3.0 takes 1.5 s.
- **Cause:** H73's fix disregards missing heartbeats for 8 s after the origins' silence, since they can reply before they have read them.
- **Left to try:** a shorter period for the heartbeats than for the probes.
- **Test:** tests/regressions/cases/b50.txt, expected to fail.
