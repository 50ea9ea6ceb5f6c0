# X410: an open descriptor stayed for 10 minutes after its client had left a silent origin

- **Found by:** an independent test (a model).
- **Cause:** the edge left the release of open descriptors to their home whenever the connection still had its route. A silent home that then died never read the `Close`.
- **Fix:** it does so only while the home's link is responsive, and otherwise tells every origin, as for a final descriptor (X21).
- **What remains:** the idle timeout still drops the descriptor if the home dies before the edge notices its silence, or between sharing a descriptor and announcing it to the edge. One of about 50 origin faults under load left one.
- **Test:** `scripts/test-regressions X410`.

## Still open

The remainder is a race, and has no test. The descriptors of an edge that dies stay as long ([X21](x21-descriptor-outlives-download.md)).
