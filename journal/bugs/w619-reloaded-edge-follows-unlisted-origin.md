# W619: a reloaded edge followed a replacement on an origin that it no longer listed

- **Found by:** an independent test (a model).
- **Symptom:** an origin was removed and deleted from `edge.toml`, and the edge was reloaded. A `restore --replace-site` on that machine then took the edge, which served the old content.
- **Cause:** an edge's reload ignored `origins`, and a replaced process only ever added to them.
- **Fix:** both apply the list. An origin that it omits is polled only while it is a member. Origins apply their reloaded list to the signers of notices.
- **Cost:** none.
- **Test:** `W619`.
