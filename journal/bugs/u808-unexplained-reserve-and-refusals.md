# U808: a short reserve and a rise of refusals are unexplained (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** one reserve was [14 MB instead of 125](../tag-waste.md) with three aborting prefixes, and one run had [25,350 refusals instead of 14,862](../admission.md) after H301's fix.
- **Cause:** not traced.
- **Untried remedy:** repeat both runs.
- **Test:** none fails reliably.
