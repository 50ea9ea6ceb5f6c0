# H120: of about 32 or more replaced processes, some miss their edge's revocation

- **Found by:** the pipelines tester (a model).
- **Symptom:** an edge restarts in place repeatedly, with one slow download in each process, and is revoked. Some downloads stay open and stalled: 0 of 24, 2 of 32, 7 to 9 of 40, and 20 of 70.
- **Cause:** from reading the code, the processes evict each other's polls past the limit of 64 connections, and only an open poll returns the edge's own name.
- **Status:** open; no fix has been attempted.
- **Test:** `cases/h120.txt`, expected to fail.
