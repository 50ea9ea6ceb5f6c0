# B16: `backup --verify` could not repair the catalog

**Found by.** The operations tester (a model).

**How it showed.** After one flipped bit in `catalog`, every run failed with no advice.

**Cause.** The previous catalog had to be readable.

**Fix.** `--verify` replaces a catalog whose hash is wrong, and other runs advise that.

**Cost.** That run cannot check that the directory belongs to this site.

**Test.** `operations/backup_verify_cannot_repair_catalog.py`.
