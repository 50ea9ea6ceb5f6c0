# H38: the documented restore failed on a new machine

**Found by.** The tools tester (a model).

**How it showed.** As `splitkey-origin`, `restore` could not create its data directory. As root, it wrote files that the unit
could not open.

**Cause.** Only the unit's first start created the directory.

**Fix.** The package creates it, and `restore` refuses to run as root in another user's data directory.

**Cost.** None.

**Test.** `backup/test_packaged_restore_fails_on_new_machine.py`. The refusal has no test.
