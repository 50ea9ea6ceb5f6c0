# L373: damage to the catalog's pages accumulated unseen

- **Found by:** an independent test (a model), from reading the code. No release has it.
- **Symptom:** a page was damaged on every origin's disk while all had it in memory. After a restart its paths gave 503 for good.
- **Cause:** the audits read the whole catalog, but through the cache, which by default holds a whole site.
- **Fix:** a scrub walks the records of the snapshot's pages on the disk, at 256 pages a second by default. A repair first encodes the page from the origin's own memory, and then asks the peers.
  It pins the snapshot's manifest, since a walk from the live slots could meet pages that a collection has deleted meanwhile.
- **Rejected:** moving to a new store at the first damage. A sole origin that has lost one page could then never write a snapshot again.
- **Test:** `L373`, with one origin and with three.

A bad page under an open publish at a start became [L611](l611-open-publish-needs-lost-page.md).
