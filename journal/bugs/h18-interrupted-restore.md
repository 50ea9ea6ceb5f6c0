# H18: an interrupted `restore` could not be repeated

**Found by.** The operations tester (a model).

**How it showed.** The repeat refused the half-written `catalog/`, and origins that started from it advised `bootstrap`.

**Cause.** The directory was built in place.

**Fix.** It is built as `catalog.tmp` and renamed.

**Cost.** None.

**Test.** `backup/test_interrupted_restore_cannot_be_repeated.py`.
