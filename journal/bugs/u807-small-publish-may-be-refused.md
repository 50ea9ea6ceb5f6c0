# U807: a small publish may be refused although it is open (open)

- **Found by:** a model that compared the journal and the manual with the known issues.
- **Symptom:** [by reading](../short-publish-review.md), if it continues in separate requests. An empty claim may also pass later claims.
- **Cause:** not confirmed.
- **Untried remedy:** run both.
- **Test:** none. It has not been run.
