# H242: packet loss closes connections before the verdict (open)

- **Symptom:** at 15% loss on a busy machine, 6 of 4,993 requests failed before the edges had found the origin slow.
- **Cause:** three lost retransmissions in a row look like a partition, so the edge closes the link's connections. After a verdict it waits 10 s.
- **Mitigation:** a `split` response older than 1 s now finishes from another origin ([pipeline-takeover.md](../pipeline-takeover.md)), so the close fails only a client that does not repeat a request. The manual cases of `H242` run apt, dnf and pacman through both faults.
- **Test:** `H242`, which is a race. `H240 --packet-loss --after-verdict` covers the time after the verdict.
