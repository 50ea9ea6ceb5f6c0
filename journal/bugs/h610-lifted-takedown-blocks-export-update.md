# H610: one lifted takedown stops every `export --update` (open)

- **Found by:** an independent test (a model).
- **Symptom:** after a lift of content that was already deleted, each run fails and changes nothing, so the exported tree keeps its old index and later takedowns.
- **Cause:** `export/update.rs` gives up the whole update if one file cannot be read. B53 fixed only the plain export.
- **Untried remedy:** apply the rest, name the missing file and exit with 1.
- **Test:** `scripts/test-regressions H610`, an expected failure.
