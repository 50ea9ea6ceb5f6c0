# L1280: an outer job deletes another host's archive at the same path once its own directory has changed (open)

- **Found by:** the fix of [L904](l904-same-path-and-credential.md), whose entry had admitted it.
- **Symptom:** that of L902, if the outer host has added or deleted a file in its part of the directory since the inner publish. By reading, the same follows once the inner publish has left the history.
- **Why it stays:** the catalog and the directory are then as after an import by parts and a local deletion, which must reach the site.
- **Considered:** a record of each publish in the cache directory, which an import under another user or in a container lacks. The outer job would then stop.
- **Remedy:** `--exclude` in the outer job.
- **Test:** `scripts/test-regressions L1280`, an expected failure.
