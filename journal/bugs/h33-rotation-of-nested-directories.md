# H33: `rotate-ca` skipped nested directories

**Found by:** the tester of the operator's tools (a model).

**Symptom:** An edge whose files were in `cluster/edges/edge-1`, or behind a symlink, was cut off by a rotation whose every step
exited with 0.

**Cause:** The search stopped at one level, and followed no symlink.

**Fix:** It follows symlinks, through four levels. X24 keeps that from reaching other sites.

**Rejected or left:** An unlimited search could walk a mirror of millions of files that is kept beside the configuration.

**Cost:** None.

**Test:** `scripts/test-regressions H33`, whose scripts fail on 0.3.0.

The deeper search first reached a saved copy of the site's directory, and replaced its CA key (the credentials tester, a model). It now
skips every subdirectory that is itself a site's directory.
