# H123: H93 remains after consecutive revocations (open)

- **Found by:** the retention tester (a model).
- **Cause:** only an open poll tells an edge of its own revocation, and an earlier revocation has just ended that poll.
- **Left to try:** opening the next poll at once, or taking the origins' refusal as the notice. No attempt was made.
- **Test:** `cases/h123.txt`, expected to fail.
