# X36: A rolling restart brought back a finished download's descriptor

- **Found by:** a developer (a model), from a descriptor that was once left after an upgrade.
- **Symptom:** 25 s after a download's end, a restart gave its MAC key and blob pin to all three origins again, for up to 10 minutes.
- **Cause:** A replaced process has no port, so it hears of no end. It kept its copies, and offered them to each new process of another origin.
  The others remember an end for only 10 to 20 s.
- **Fix:** Twice a second, a replaced process offers its descriptors to its successor again, and drops those that the same process had and now lacks.
  That happens 10 to 20 s after their end. A first fix dropped all unused ones at once (H87).
- **A second fix:** A replaced process of 0.3.0 never drops its copies. Its successor now remembers their ends until those copies time out, refuses them,
  and repeats the ends to every new process. Remembering every end for 10 minutes was rejected, since edges decide how many there are.
- **What remains:** A crash of that successor loses those ends. An edge of 0.3.0 announces an end to only one origin.
- **Cost:** About 40 bytes a second over loopback for each descriptor of a replaced process.
- **Test:** `scripts/test-regressions X36`, whose passing cases fail without their fix.

Closed: processes before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
