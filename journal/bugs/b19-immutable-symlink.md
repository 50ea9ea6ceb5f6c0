# B19: an immutable path that was a symlink got other content

**Found by.** The tools tester (a model).

**How it showed.** `remove` and then `publish` passed, although the direct replacement is refused.

**Cause.** A removed symlink leaves no former content, which is all that the check read.

**Fix.** From format 4, the check also reads the path's former targets.

**Cost.** Catalog format 4.

**Test.** `retention/test_immutable_symlink_gets_other_content.py`.
