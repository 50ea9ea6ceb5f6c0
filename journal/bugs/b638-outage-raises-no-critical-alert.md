# B638: a complete outage raises no critical alert (open)

- **Found by:** an independent test (a model).
- **Symptom:** with all origins or all edges dead, the packaged rules give only warnings, after 5 minutes.
- **Cause:** each critical rule needs a live origin's series, and no rule counts the edges that are up.
- **Untried remedy:** add critical rules for no origin up and for no edge up.
- **Test:** `scripts/test-regressions B638`, an expected failure.
