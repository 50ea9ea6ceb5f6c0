# H242: packet loss closes connections before the verdict (open)

- **Symptom:** at 15% loss on a busy machine, 6 of 4,993 requests failed before the edges had found the origin slow.
- **Cause:** three lost retransmissions in a row look like a partition, so the edge closes the link's connections. After a verdict it waits 10 s.
- **Partial fix:** when a link with connections has been silent for 250 ms, the edge probes the origin on another TCP connection. If that probe or another worker's ping is answered, the close waits until 3.5 s, which covers two more retransmissions.
  Other workers' pings alone failed the case, because a lightly loaded edge uses one worker. The price is that a single dropped flow, or one blocked relay thread, is closed 2 to 3 s later.
  The first of a probe's two replies now suffices, which halves the packets that must get through. The case passed 16 of 16 runs both with and without that, so it does not show a gain, and a run of losses on both connections still closes.
- **Rejected:** a `silence_timeout` of 1.5 s covers the third retransmission only up to a round trip of 20 ms. A lower `TCP_RTO_MIN_US` would meet delayed acknowledgements.
- **Limit:** only the origin that ran a handshake can read that connection's requests. Behind a partition no other node can answer them, so they can only be closed or held for the partition's length. Sharing the clients' keys among origins would be a redesign.
- **Mitigation:** a `split` response older than 1 s now finishes from another origin ([pipeline-takeover.md](../pipeline-takeover.md)), so the close fails only a client that does not repeat a request. The manual cases of `H242` run apt, dnf and pacman through both faults.
- **Test:** `H242 --packet-loss`, which is a race, and a manual case that drops one link's packets for 1.1 s. `H240 --packet-loss --after-verdict` covers the time after the verdict.
