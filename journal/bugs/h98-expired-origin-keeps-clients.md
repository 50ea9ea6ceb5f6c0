# H98: edges kept using an origin whose certificates had expired

- **Found by:** the downloads tester (a model).
- **Symptom:** with one missed renewal among three origins, a third of all connections failed, and DNS took every edge for corrupting.
- **Cause:** the check of B8 reached only `/ready`.
- **Fix:** such an origin tells edges to prefer the others, since [H122](h122-retired-first-name.md) for each name. It checks the dates every second.
- **Cost:** edges also avoid an origin whose clock is past those dates.
- **Test:** `H98`, which fails without the fix.
