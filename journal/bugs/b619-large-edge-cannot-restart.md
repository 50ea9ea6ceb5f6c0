# B619: an edge with 256 workers cannot restart in place

- **Found by:** an independent test (a model).
- **Symptom:** beside one or two origins, `restart` failed after 30 s, because the running process held all 256 links that an origin allows an edge.
- **Cause:** each worker had at least two links, used or not.
- **Fix:** idle workers beyond the spares have no links ([H623](h623-large-edge-uses-two-origins.md)), and at most 64 workers start, so that a busy process leaves room for three more.
- **Cost:** a machine with more hardware threads encrypts `split` responses on 64 of them.
- **Test:** `B619`.
