# H13: an origin left before the edge had the content

**Found by:** the storage, fleet, relay, operations and follow-up testers (models).

**Symptom:** After SIGTERM, cold downloads stalled, or a collection cut them. A fully tagged long download lost its blob 10 minutes after
its origin stopped, and at once if the file was taken down and the origin paused.

**Cause:** A draining origin ended a connection at its last tag, and an edge with all tags left a draining or silent origin. Nothing
then pinned the blob.

**Fix:** Both special cases are gone. An origin keeps a connection until the edge has written its content. A fully tagged download moves
like any other, by asking for close_notify again.

**Rejected:** Exiting once the edge has the content needs a new frame, and a cache that promises not to evict it.

**Cost:** A drain lasts as long as the slowest download that cannot move, even if the edge has the file: 52 s instead of 1 s in one test
of a sole origin, which takes no clients meanwhile. `splitkey restart` does not wait for it. If an origin dies, only retention keeps the
blob of a download without a descriptor.

**Test:** `H13`. `relay/test_fully_tagged_download_loses_its_pin.py` passes too, but takes 12 minutes.
