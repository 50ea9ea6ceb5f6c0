# W31: A mirror run joined two releases if the redirect moved again

- **Found by:** the packages tester (a model).
- **Symptom:** `wget -r -c` had followed `/latest` to release 2. Once that moved on, it resumed release 1's partial file from release 2
  and exited 0.
- **Cause:** W5's fix guarded a target only while the redirect led to it.
- **Fix:** A former target keeps the guard. It still got its own date back, which was [W43](w43-former-target-loses-date.md).
- **Rejected:** Keeping a date of the move too: the former and the new target would share it, so a client would take one for the other.
- **Cost:** Files of earlier releases refuse ranges without a validator at their own URLs too, unless `resume_guard` limits that.
- **Test:** `scripts/test-regressions W31`, which fails without the fix.
