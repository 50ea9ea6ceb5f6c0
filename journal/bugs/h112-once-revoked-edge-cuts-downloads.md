# H112: An edge whose revocation was lost cut downloads in later outages

- **Found by:** the successors tester (a model). A regression of H93's fix; release 0.3.0 passes.
- **Symptom:** after a restore had lost its revocation, the edge served again, but cut its downloads whenever the origins were silent for 5 s.
- **Cause:** the flag that shortens a revoked edge's timeouts came from the union of all revocation lists, which never shrinks.
- **Fix:** the flag follows the latest list that any origin has returned. Other nodes' revocations are still a union.
- **Rejected:** clearing the flag for good once a link is accepted. Revoking the edge again after the restore would then bring back H93.
- **Cost:** none.
- **Test:** `H112`, which fails without the fix.
