# X806: an edge that reads no fills holds 64 MiB at each origin (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** by reading, each of an edge's 64 fill connections can hold about 1 MiB outside `admission.connection_memory`.
- **Cause:** a transfer's permit is freed when its last frame is queued, not when it has been written.
- **Untried remedy:** free the permit after the write.
- **Test:** none yet.
