# H1482: each origin admits a whole burst under a rate rule

- **Found by:** a test of the fix of [H641](h641-rate-rule-admits-every-request.md) (a model).
- **Symptom:** of 200 simultaneous requests under a rule of 1 MB/s, three origins admitted 113, which then waited up to 20 s between slices. `get` and `proxy` give up after 8 s. The rate itself held.
  A sole origin admits 45, with waits of 5.5 s, and so do three whose load is concentrated on one. With arrivals spread over 2 s, three admitted 58, with waits of up to 8 s (release 0.5.0: 140 and 18 s).
- **Cause:** origins exchange their charges every 200 ms, and each admits against its own view until then.
- **Open:** no fix was tried. Dividing the 5 s among the origins would refuse requests when only one is in use, and asking the others would add a round trip to each request.
- **Test:** `H1482`, an expected failure and a race.
