# B11: fills waited up to 19 s for silent peers, and edges avoided healthy ones

**Found by** earlier measurements; the fleet tester (a model) reproduced both.

| Symptom | Cause | Fix |
|---|---|---|
| In a cut-off region, cold packages took 10 to 19 s | Each wait was limited to 8 s, but a fill had up to four | After 7 s in all the next node is an origin, and a holder that it names gets 1 s. The longest package then took 7.0 s |
| A healthy owner was avoided while it waited for a paused edge | An overtaken peer had at most 2 s to finish | An owner has until its own bypass must have ended. In the simulation no correct peer is avoided; up to 7 were |

**Cost.** An owner that is slow, but finishes within about 9 s, is hedged each time and never avoided. A paused one is avoided after about 9 s instead of 2: the
simulation's longest fill rose from 4.1 to 5.3 s. Packages in a cut-off region still take 5 to 7 s, because an unreachable peer is soon tried again.

**Tests.** `silent_peers_delay_a_reader_for_8_seconds_in_all` and `faulty_peer_is_bypassed_in_time_and_costs_no_extra_copy` in `fill/simulation.rs`.
The scripts `fleet/known_k26_*.py` pass, but depend on timing and are not cases.
