# B16: `backup --verify` could not repair the catalog

**Found by.** The operations tester (a model).

**How it showed.** After one flipped bit in `catalog`, every run failed with no advice.

**Cause.** The previous catalog had to be readable.

**Fix.** `--verify` replaces a catalog whose hash is wrong, and other runs advise that.

**Rejected.** The first fix replaced it unconditionally, which erased another site's content, as the persistence tester (a model) showed
in `backup/test_verify_with_damaged_catalog_erases_other_site.py`.

**Cost.** If the directory has content that the site lacks, the operator must delete `catalog` first.

**Test.** `backup/test_backup_verify_cannot_repair_catalog.py`.
