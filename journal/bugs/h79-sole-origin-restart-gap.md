# H79: A sole origin's restart reset prompt clients

- **Found by:** the upgrades tester (a model).
- **Symptom:** 43 of 3,044 runs of `curl --retry` failed during ten restarts.
- **Cause:** Since H1's fix, the replaced process refused connections and closed unanswered ones from the end of its notice, before the successor had started.
- **Fix:** It takes connections until each edge has closed its link, for at most 15 s, and answers them [through the successor](h1-replaced-origin-refusal.md).
  An edge closes that link only once the new one is usable.
- **Cost:** Requests in that gap wait for the successor's start. A silent edge keeps the replaced process running for 15 s more.
- **Test:** `scripts/test-regressions H79`, which fails without the fix.
