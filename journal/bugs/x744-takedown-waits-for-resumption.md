# X744: after a restore, takedowns deleted nothing until `store resume-collection`

- **Found by:** a model that read the manual, which listed it as a limit.
- **Symptom:** the content stayed in the bucket for as long as the operator kept the former cluster as an option.
- **Cause:** deleting a pack would have destroyed files that the former cluster needs.
- **Fix:** a purge now destroys only the content itself, so it runs during the suspension. It never deletes a pack with other members then.
- **Cost:** the former cluster and later backups lose that content.
- **Test:** `scripts/test-regressions X744`.
