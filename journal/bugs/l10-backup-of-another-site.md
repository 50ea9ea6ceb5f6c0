# L10: a backup of another site erased the old site's backup

**Found by.** The operations tester (a model).

**How it showed.** After a new `bootstrap` and a few publishes, the scheduled `backup` exited with 0 and deleted the old site's
content.

**Cause.** `backup` compared only generation numbers. Nothing identified a site or a history.

**Fix.** Catalog format 4 records a *lineage*: the nonce of its first commit and of the first after each loss of history, each
with the generation before it. `backup` needs `CatalogState::is_descendant_of` for every catalog that it downloads. That also
refuses a site that was restored from an older backup. A backup of format 3 has no lineage: it is identified by the nonce of its
generation, or, once that has expired, by the site having a record of each of its paths.

**Rejected.** A random site ID would not tell a restored history from the one that was lost.

**Cost.** Catalog format 4. After a loss of history that the backup outlived, backups need another directory. The test by paths
accepts a different site that has replaced or removed every path of the backup.

**Test.** `backup/test_backup_erases_other_site.py`; `only_a_continued_history_is_a_descendant_also_after_expiry`.
