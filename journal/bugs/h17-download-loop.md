# H17: a full voter downloaded one blob in a loop

**Found by** the follow-up tester (a model).

**Symptom.** 18 GiB passed between origins in 30 s for an image of 150 MiB that one of them had no room for.

**Cause.** A pull checked the space for one segment, filled the disk, discarded everything and started again.

**Fix.** A pull or upload first [reserves](b13-concurrent-uploads-use-reserve.md) the whole blob. That also bounds the tables that an origin allocates
for sizes that a publisher has only declared (X3).

**Cost.** None.

**Tests.** `consensus/test_full_voter_downloads_blob_in_loop.py`.
