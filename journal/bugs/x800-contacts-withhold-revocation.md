# X800: an edge's contacts could delay a revocation by 2 minutes

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** in a fleet of over 32, an edge whose three contacts got no log entries went on accepting a revoked peer. Release 0.4.0 promised 1 s.
- **Cause:** it learned of revocations from its contacts, and from [visits](../fleet-size.md) to the other origins, one at a time.
- **Fix:** it keeps [one silent poll](../table-versions.md) open at every origin, so one origin that has the revocation is enough.
- **Cost:** one request a minute for each pair of edge and origin. After its start, or theirs, an edge connects to the origins that are no contacts about 4 s apart,
  because a faster rate would worsen [H300](h300-restart-with-slow-packet-processing.md). Contacts that all withhold a revocation in that time delay it until the first such connection to an origin that has it.
- **Test:** `X800`.
