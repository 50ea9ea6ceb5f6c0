# W884: a `block` whose origin loses the leader's reply undoes a later `unblock`

- **Found by:** an independent test (a model) of the fix of [W720](w720-repeated-block.md).
- **Symptom:** a follower was cut off for 2 s just after the leader had committed its block. Another administrator removed the block. The first command
  then blocked the network again and exited with 0. That breaks REP-5.
- **Cause:** W720's fix trusts a 409 that answers the command's only attempt. But an origin repeats a proposal by itself when it loses the leader, and it
  returned the rejection of that repetition.
- **Fix:** if an earlier proposal may have committed, a rejection counts as an unknown outcome. The command then gets its 409 at a second attempt, and exits with 1.
- **Cost:** one more request for any command that is rejected just after a loss of the leader.
- **Test:** `W884`.
