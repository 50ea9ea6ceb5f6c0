# H74: reads of damaged copies waited for each other

- **Found by:** a tester (a model), as a delay of 19 s while an origin was paused.
- **Symptom:** a file that a running origin could supply waited 8 s for each file that only the paused one had intact.
- **Cause:** the thread of [U9](u9-corrupt-copy-cuts-response.md) fetched one segment at a time. Its waiting reads also kept the permits that
  reads of intact content need.
- **Fix:** up to 32 segments are fetched at once. A task waits only for its own segment, and gives up its permit.
- **Cost:** up to 128 MiB for those fetches.
- **Test:** `H74`.
