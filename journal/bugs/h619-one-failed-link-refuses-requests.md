# H619: a follower without a link to the leader refused everything

- **Found by:** an independent test (a model).
- **Symptom:** after the next write, that follower answered 503 although it reached the third origin.
- **Cause:** the leader handed over only if no origin, or a whole read group, had lost it.
- **Fix:** while a member has been silent for four election timeouts, the leader asks the voters which members answer them. It hands over to one that reaches that member and all that it reaches
  itself. Both sets come from the same probe, so a member that answers but takes no entries moves nothing, and each handover enlarges the set, so unchanging faults cause no cycle.
- **Cost:** while an origin is down, each voter probes each member every 2 s. The request is new, so it is sent only in catalog format 8. Entries are not relayed: where no voter reaches
  all origins, one that the leader cannot reach is cut off.
- **Test:** `scripts/test-regressions H619`.
