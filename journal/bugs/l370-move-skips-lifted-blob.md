# L370: a move to the bucket skipped a lifted blob that the site served

- **Found by:** an independent test (a model), from reading the code. No release has it.
- **Symptom:** a file whose takedown was lifted got 200, because an origin still had it. After `store move bucket` the audits deleted its last copy.
- **Cause:** the move took "lifted" for "deleted". But a copy outlives a takedown during a download and on a stopped origin, and the record ends only some time after a
  majority has it. So, by reading, a publish that found the file unchanged could be confirmed from copies that the move then dropped, in both directions.
- **Fix:** the move counts the copies of the lifted blobs, and copies those with a holder. During a move, only a copy at the target ends the record or spares a publish the upload.
- **Rejected:** ending the move only if the takedowns are unchanged. A lift just after the end has the same effect, and frequent takedowns would starve a long pass.
- **What remains:** a blob that is lifted after the last pass has started, or whose only holder is down then, gives 503 until the next publish uploads it, as PUB-14 says.
- **Test:** `L370`. The races with a publish have no test: their window is one pass.
