# W883: after the generation of the last change has expired, a hold counts as that change

- **Found by:** an independent test (a model) of the fix of [W617](w617-hold-counts-as-change.md).
- **Symptom:** with two retained generations, "Last change" moved to the time of a `hold`.
- **Cause:** a version that follows an expired one cannot be compared with it, and counted as different.
- **Fix:** the generation of a hold or a takedown never dates a change. The time is then unknown, as after any such expiry.
- **Cost:** none.
- **Test:** `W883`.
