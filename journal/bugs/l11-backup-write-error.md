# L11: `backup` missed a write error at close

**Found by.** The followups tester (a model).

**How it showed.** On sshfs with a full server, `backup` exited with 0, and `restore` refused the result.

**Cause.** A blob's file was closed unchecked, and then synced through a new descriptor. `backup` looked for absent blobs only
after a failed download.

**Fix.** `backup` and `restore` sync the descriptor that they wrote (`BlobWriter::finish_durably`). `backup` writes its catalog
only if every downloaded blob is present at full length.

**Cost.** One `fsync` for each copied file.

**Test.** `backup/test_backup_ignores_write_error_at_close.py`.
