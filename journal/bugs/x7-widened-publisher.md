# X7: a limited publisher got the whole site

**Found by:** the operations and followups testers (models).

**Symptom:** A publisher for `/debian` could publish at `/` after `rotate-ca reissue`, and after a second `enroll` whose record
was missing.

**Cause:** `reissue` signed the grant of a superseded certificate. `enroll` took a name without a record for a new one, whose
default was `/`. Records, credentials and configurations were not synced.

**Fix:** `reissue` takes the grant from the record. A publisher without known prefixes needs `--prefix`. `init` and `enroll` sync
every file.

**Cost:** `enroll --role publisher` for a new name needs `--prefix`.

**Test:** `scripts/test-regressions X7`, whose scripts fail on 0.3.0.
