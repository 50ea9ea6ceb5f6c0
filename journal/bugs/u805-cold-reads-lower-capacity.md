# U805: one edge's cold reads may get all edges' downloads refused (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** [by reading](../fleet-review.md), 0.1 s of slow tasks after late tags lowers the capacity estimate for 20 s.
- **Cause:** the estimate does not separate waiting for the disk from tagging.
- **Untried remedy:** leave cold reads out of it.
- **Test:** none. It has not been run.
