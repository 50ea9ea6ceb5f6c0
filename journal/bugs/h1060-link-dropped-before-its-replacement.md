# H1060: an edge gave up a link before its replacement worked

- **Found by:** CI. In the case of H79, curl's handshake failed once in 6,350 requests, during a sole origin's restart in place.
- **Cause:** the edge's control thread sent its worker two messages: retire the old link, and add the new one. A worker that ran between them closed the old link if no client used it,
  and reset new clients until the origin's first `Status`. The same gap opened if the new link failed before its `Status`. After a reload with a new key it always lasted a round trip, on all links at once.
- **Reproduction:** about 1,900 restarts of the unchanged build on a busy machine, with curl, with Python clients and with random pauses, had no failure. With the control thread's writes delayed by
  300 ms (`strace -e inject`) and two slow clients, 29 of 448 connections were reset, in the traced cases within 2 to 17 ms, and 0 of 443 after the fix. CI kept no log, so that its failure was this one is inferred:
  no other path from a restart to a prompt reset was found. The case of H79 now prints curl's error and the nodes' counters.
- **Fix:** one message adds the new link, and the worker retires the earlier ones when its first `Status` arrives. That replaces the special health of a retired link whose origin has a successor.
- **Cost:** the old link takes connections for one more round trip.
- **Test:** `scripts/test-regressions H1060`, in which a proxy holds the gap open. Both cases fail without the fix.
