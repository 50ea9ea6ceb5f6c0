# L11: `backup --verify` skipped a blob that it could not read

**Found by.** The followups tester (a model).

**How it showed.** With `EUCLEAN` or `ESTALE` on a damaged blob, it exited with 0 and no warning.

**Cause.** Only `ReadError::Corrupt` counted as damage.

**Fix.** Any error makes it download the blob again. If no origin has it, the file is named and the exit code is 1.

**Cost.** None.

**Test.** `storage/test_verify_ignores_unreadable_blob.py`.
