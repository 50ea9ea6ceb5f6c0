# B623: an edge's contacts could withhold takedowns and blocks

- **Found by:** an independent test (a model).
- **Symptom:** in a fleet of 56, an edge whose three contacts received no log entries kept taken-down content and lacked a block after 40 s.
- **Cause:** it polled only its contacts, and kept them while they forwarded its heartbeats.
- **Fix:** it keeps [one silent poll](../table-versions.md) open at every origin, and fetches a table from whichever announces a new version.
- **Cost:** one request a minute for each pair of edge and origin. Beside an origin of 0.5.0, a block takes up to 3 s.
- **Test:** `B623`.
