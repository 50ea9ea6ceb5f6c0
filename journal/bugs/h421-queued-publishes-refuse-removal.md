# H421: Queued publishes made an origin refuse `remove`, `hold` and `takedown`

- **Symptom:** with 40 publishes waiting for a stalled disk, `remove` exited with 1 after 10 s: "publishes arrive faster than the origins commit them".
- **Cause:** all commands shared one [admission queue](../publish-admission.md), so the command that stops a flood waited behind it.
- **Fix:** the commands other than `publish` have a queue of their own, with the same limits.
- **Test:** `H421`, with `--manual`. It also checks that the 8 refused publishes change nothing.
