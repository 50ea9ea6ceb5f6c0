# T783: a missed trigger of an open bug failed the whole run

- **Found by:** CI and independent tests (models). The strict expected failures of H608, H641 and B631 each passed once.
- **Cause:** many of the 200 cases of open bugs depend on timing, and one pass counted as proof of a fix.
- **Fix:** a strict expected failure that passes is repeated, and fails the run after three passes. The case of a fixed bug still runs once.
- **Rejected:** `strict=False` for every case that might miss, which would leave most fixes unnoticed.
- **Test:** `runner/test_verdicts.py`.
