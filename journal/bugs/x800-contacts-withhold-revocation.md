# X800: an edge's contacts can delay a revocation by 2 minutes (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** in a fleet of over 32, an edge whose three contacts get no log entries goes on accepting a revoked peer. Release 0.4.0 promised 1 s.
- **Cause:** it learns of revocations from its contacts, and from [visits](../fleet-size.md) to the other origins, one at a time.
- **Untried remedy:** let every origin that relays for the edge state its version of the revocations.
- **Test:** `scripts/test-regressions X800`, an expected failure.
