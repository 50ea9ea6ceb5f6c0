# H801: at light load, one origin's death closes every connection (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** all 60 kept-alive connections of a site of three origins were closed. Only long downloads move. With over eight origins, a download can be cut at an age of 1.6 s instead of 1 s.
- **Cause:** [`concentrate_load`](../concentration.md) fills one origin first to save CPU time, and descriptors are shared with one origin after another.
- **Untried remedy:** spread the connections of clients that do not retry, and share descriptors in parallel.
- **Test:** `scripts/test-regressions H801`, an expected failure. None shows the cut at 1.6 s.
