# B885: concurrent `block` commands fail without a fault

- **Found by:** an independent test (a model) of the fix of [W720](w720-repeated-block.md).
- **Symptom:** 3 of 120 commands, six at a time, exited with 1 and said that an earlier attempt may have taken effect. With release 0.5.0 none failed.
- **Cause:** a follower looked for the superseding request in its own state, which could be behind the leader's rejection. It then answered 503, so the
  409 came at the second attempt, where the command no longer trusts it.
- **Fix:** the origin passes a read barrier before it classifies a rejection.
- **Cost:** one round trip to the leader for a rejected command.
- **Test:** `B885`.
