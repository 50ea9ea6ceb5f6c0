# B360: a deletion that got status 404 counted as done

- **Found by:** comparing the client with S3's documentation. `DeleteObjects` reports an absent key as deleted, so 404 can only be for the whole request, as with `NoSuchBucket` from a misrouted gateway.
- **Cause:** `delete_parts` ignored `NotFound`. The catalog then forgot the objects, and taken-down content stayed in the bucket for good.
- **Fix:** every error fails the round, which repeats the deletion.
- **Test:** `B360`.
