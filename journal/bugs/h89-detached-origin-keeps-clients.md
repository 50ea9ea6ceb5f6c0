# H89: edges kept using an origin without its `blobs` directory

- **Found by:** the archives tester (a model).
- **Symptom:** some new clients got 503 after 5 s, beside two healthy origins.
- **Cause:** the check of [H75](h75-detached-store-stays-ready.md) reached only `/ready`.
- **Fix:** while its store is detached or its disk hangs, an origin tells edges that it is catching up, so they prefer the others.
- **Cost:** `status` calls such an origin catching up. Its `/ready` has the cause.
- **Test:** `H89`.
