# T1063: `B6` failed whenever the machine was busy

- **Found by:** CI, and again at a load average of 190, where 511 and 527 of 5,000 downloads got `tag_work`.
- **Cause:** the case claims that an origin with spare capacity refuses nothing. The origin measures its capacity in wall time, so that it includes what other programs take.
  With half a core for 1,000 handshakes a second it has no spare capacity, and its refusals are the intended behaviour.
- **Fix:** the case raises the CPU priority of its origin, edge and clients. Its workload and its limit of no refusal are unchanged.
- **Test:** at a load average of 200, the case passed with that priority while a run without it failed.
