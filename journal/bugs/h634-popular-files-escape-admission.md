# H634: popular files were admitted however far the fill lagged

- **Found by:** an independent test (a model).
- **Symptom:** after two of three edges died, over 80% of the requests were admitted, and downloads of 0.1 s stalled for 12 s.
- **Cause:** a blob that was admitted in the last 2 s was exempt from the check of the fill's delay, and each admission renewed that. The delay was also an age, so it showed only after a second's requests, here 18 s of fill, had been admitted.
- **Fix:** the delay of refills is at least the time that their pending bytes need at the cap. From then until 3 s later, a body is charged to the budget of cold content, once in 2 s for each blob.
  A cached body returns the charge at once, and a missing one holds it until its fill arrives, so the origin needs no knowledge of the cache.
  A new prefix counts with the body that it asks for: at a slow cap so few are admitted that every newcomer looked light, and got the limit of 8 s.
- **Failed attempt:** charging only while the delay lasted gave stalls of 1.3 to 2 s in four runs and 6.7 s in a fifth. Admission alternates with refusal, and a burst in an interval without delay is unbounded.
- **Cost:** while the budget is held by missing files, a cached one can be refused. A request for a hot file takes its edge's lock once. A burst that arrives before the first refill does is still admitted, as [H4](h4-no-refusal-after-edges-die.md) says.
- **Test:** `scripts/test-regressions H634`. It now signals the edges without waiting for their exit, which had blocked its clients and then sent their requests in such a burst.
