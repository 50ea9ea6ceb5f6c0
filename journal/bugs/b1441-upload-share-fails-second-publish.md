# B1441: a credential's share of the upload memory failed its second publish

- **Found by:** the check of [H602](h602-slow-publisher-takes-upload-memory.md)'s fix (a model). No release had it.
- **Symptom:** of two publishes of files of 60 MiB to a bucket, by one credential over 16 Mbit/s, one failed after 111 s. With release 0.5.0 both kept uploading.
- **Cause:** the shares were cut from the former pool of 1 GiB, which left one credential 819 MiB. Two such publishes hold 960 MiB at each origin.
- **Fix:** the pool has 1.25 GiB, so one credential gets 1 GiB as before.
- **Cost:** up to 256 MiB more at an origin while several credentials upload.
- **Test:** `scripts/test-regressions --manual B1441`; `credentials_that_take_their_shares_leave_memory_for_another`.
