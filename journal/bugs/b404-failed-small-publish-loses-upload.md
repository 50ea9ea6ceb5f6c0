# B404: a failed small publish lost its upload

- **Found by:** `publish_needs_its_blobs_on_a_majority_and_resumes_after_a_failure`, in 12 of 48 runs. No release has it.
- **Cause:** a failed commit is settled with `Abort`, which releases the uploads. The test's publish used to fail before its commit. Presumably it now gets that far when its origin already has the content of the small request.
- **Wrong guess:** the abort after a lost reply to the small request. Reserving the content only there left 17 of 48 failures.
- **Fix:** before either abort, the publisher stages a small publish's changes under another ID and abandons that one. 48 of 48 runs pass.
- **Not changed:** the abort of a larger publish's commit still releases its uploads.

## Still open

The abort of a larger publish's commit still releases its uploads, so its rerun may send them again. It has no test yet.
