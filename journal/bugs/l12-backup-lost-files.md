# L12: `backup` misjudged which files were lost

**Found by.** The operations tester (a model).

**How it showed.** It saved nothing if it was the first to need a lost file. With one full origin, it omitted intact files as "on
no origin".

**Cause.** It took one origin's list of the blobs that its repair had failed to fetch for the blobs that the cluster has lost.

**Fix.** After a failed download it asks every origin of its configuration which of the remaining blobs it lacks. Only those that
all answering origins lack are lost.

**Cost.** None.

**Test.** `backup/test_backup_saves_nothing_after_unnoticed_loss.py`, `backup/test_backup_omits_files_that_full_origin_lacks.py`.
