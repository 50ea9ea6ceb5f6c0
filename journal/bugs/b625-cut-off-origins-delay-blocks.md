# B625: cut-off origins delayed blocks at an edge

- **Found by:** an independent test (a model).
- **Symptom:** each block took up to 2.1 s to arrive instead of 5 ms.
- **Cause:** the edge held one lock while it waited for such an origin's read barrier, and repeated that every second.
- **Fix:** [fetches](../table-versions.md) share no lock. A reply is applied only if no other was since its request, so the list never goes back.
- **Cost:** a fetch that takes over 100 ms is repeated at a second origin.
- **Test:** `B625`, and the unit tests of `link/src/tables/replica.rs`.
