# W35: `wget -N` kept a truncated file after a burst of publishes

- **Found by:** the packages tester (a model).
- **Symptom:** W24 returned once the catalog's date was over 60 s ahead of the clock.
- **Cause:** Its margin was smaller than the hour by which dates may lead.
- **Fix:** The margin is that hour and a minute.
- **Cost:** wget gets 200 instead of 304 for each file that was published within 61 minutes of its modification, and compares the size
  itself.
- **Test:** `scripts/test-regressions W35`, which fails without the fix.
