# H610: one lifted takedown stops every `export --update`

- **Found by:** an independent test (a model).
- **Symptom:** after a lift of content that was already deleted, each run fails and changes nothing, so the exported tree keeps its old index and later takedowns.
- **Cause:** `export/update.rs` gives up the whole update if one file cannot be read. B53 fixed only the plain export.
- **Fix:** the update applies the rest, names the lost files and exits with 1. A lost path's earlier file is deleted, because it may be taken down.
- **Cost:** each run still waits `--timeout` for the lost content first.
- **Test:** `scripts/test-regressions H610`.
