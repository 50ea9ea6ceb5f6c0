# B12: an edge stopped caching a segment or a file, and kept a deleted cache's space

**Found by** the fleet and follow-up testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| After one bad checksum, every later copy counted as corrupt | Trailers were cached by segment | They are cached by segment and location |
| After a restore from before a takedown, the file was never stored | The list's version went back, so edges kept their list | The version also advances with a loss of history |
| A deleted cache kept its space | Deleted packs stayed open, and eviction opens them by path | Open packs are closed every 5 s |

**Cost.** Up to 192 packs are opened again every 5 s.

**Tests.** `B12`. `fills/test_deleted_cache_keeps_its_space.py` takes three minutes, and is not a case.
