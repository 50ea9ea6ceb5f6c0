# B9: `status` and `doctor` hid problems

**Found by:** the monitoring tester (a model).

**Symptom:** A warning hid an edge's refusals; a site that refused every connection was only `degraded`; a removed origin hid lost
files; `doctor` passed a DNS server's taken port.

**Cause:** An edge had at most one problem, refused connections never made an outage, lost files were the intersection of stale
catalogs too, and the DNS ports were not among the checked addresses.

**Fix:** Every problem of an edge is listed. It is an outage if each edge that is up refuses 90%. Only origins with a quorum judge
lost files, if there are any. `doctor` binds the DNS ports for TCP and UDP.

**Rejected or left:** A sum over all edges would let one edge claim an outage of the site.

**Cost:** None.

**Test:** `scripts/test-regressions B9`.
