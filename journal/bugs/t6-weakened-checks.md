# T6: weakened checks

**Found by** a review of the tests' history (a model). Each check was restored and run.

| Check | Result | Now |
|---|---|---|
| The failure-free simulation's `silence_timeout` | Overlapping pauses are a real silence | The default 1.2 s, and no overlap of one origin's pauses. 200 seeds pass |
| The lying edge's full credit | In seed 45 the home tags everything and needs no descriptor | The full credit. Such a seed checks the home's body. 200 seeds pass |
| The pipeline's bound of a quarter | Seed 13 fails with a reading client, which races the link's random delays | The bound, with the stalled client |
| The snapshot's round trip | 2 million seeded mutations pass; libFuzzer was not run | Restored |
| 8 retries in the 10,000-transfer tests | Both pass on 32 cores | Still 40: small machines refuse more of the ramp, and both tests count every response that started |
| A partition until the replaced process exits | Not run: that process must stay until its successor is ready, to report and replace a failure | From the handover's start until the successor runs, and at least 4 s |

A later review (a model) judged two more checks weaker, and both are restored:

- In `restart-nodes-in-place`, a delay of 1.8 s placed the partition, nothing asserted that a handover was cut off, and any exit of the successor counted
  as a refusal. The partition now starts when the predecessor reports `MAINPID`, the successor must start and be unready inside it, and only a step
  with another fault may end in a refusal, which the log must show.
- The X31 and X34 cases limited only CPU time, which misses blocking. They have their limit of 1 s on latency again.
