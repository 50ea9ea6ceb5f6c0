# H645: the proxy cuts downloads that a rate rule paces

- **Found by:** an independent test (a model).
- **Symptom:** 41 of 150 downloads at a shared 1 MB/s were reset after their 200. All finished without the proxy.
- **Cause:** an origin may leave 10 s between slices, but `get` and `proxy` abandon a session after 8 s.
- **Fix:** origins count every waiting body ([H641](h641-rate-rule-admits-every-request.md)), and refuse a request that would wait for 5 s instead of 10 s. Slices are half as long, so about as many downloads are admitted at 1 MB/s.
- **Rejected:** a longer timeout for paced bodies would delay the change to another edge beyond pacman's own 10 s, and not help a proxy of 0.5.0.
- **Cost:** where a slice is at its least or greatest length, about half as many parallel downloads are admitted: 4 instead of 7 at 10 kB/s, and 229 instead of 420 at 10 MB/s (calculated).
- **Test:** `scripts/test-regressions H645`.
