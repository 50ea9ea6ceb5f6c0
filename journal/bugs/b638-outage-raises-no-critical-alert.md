# B638: a complete outage raises no critical alert

- **Found by:** an independent test (a model).
- **Symptom:** with all origins or all edges dead, the packaged rules give only warnings, after 5 minutes.
- **Cause:** each critical rule needed a live origin's series, and no rule counted the edges or DNS servers that are up.
- **Fix:** three critical rules with a delay of a minute: `SplitkeyNoOrigin` (the origins' series are absent), `SplitkeyNoEdge` and `SplitkeyNoDnsServer`. `SplitkeyOriginShareHigh` now divides by the origins' count of delivered bytes, because other companies' edges are not scraped.
- **Cost:** a site that gives up its DNS servers gets `SplitkeyNoDnsServer` for a day. Without that memory, dead servers would look like none.
- **Test:** `scripts/test-regressions B638` and `packaging/alerts.test.yml`.
