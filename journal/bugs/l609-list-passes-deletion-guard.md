# L609: a list withdraws a whole archive after upstream loses a mount

- **Found by:** an independent test (a model).
- **Symptom:** rsync deletes the pool, and the publish of its list sets every package to expire, with exit code 0.
- **Cause:** Every list got an unlimited `--max-delete`, on the theory that it names each removal. rsync names whatever upstream lacks.
- **Fix:** The guard applies to `--itemized-from` and `--remove-from`. A partial scan has not counted the remaining files, so it reads them from the catalog, and stops once the deletion is plausible. See [change lists](../change-lists.md#lists-that-cannot-be-trusted).
- **Cost:** Up to one page of the catalog for each directory that loses three files; a refusal reads the whole prefix. Deliberate large removals need `--max-delete`.
- **Test:** `scripts/test-regressions L609` compares eight deletions with the verdict of a full publish.
