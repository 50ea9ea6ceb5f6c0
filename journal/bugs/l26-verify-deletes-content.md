# L26: `backup --verify` deleted intact content

**Found by.** The tools tester (a model).

**How it showed.** After one transient `EIO`, it unlinked the blob, although no origin had it or the run was then interrupted.

**Cause.** Suspect blobs were removed before the download.

**Fix.** They stay until the download replaces them atomically.

**Rejected.** The first fix of L11 kept unreadable blobs, but still removed those that the store called corrupt.

**Cost.** None.

**Test.** `backup/test_verify_deletes_intact_content.py`; `verification_keeps_a_copy_that_it_cannot_replace`.
