# L250: a takedown deleted the other files of a pack that was read wrongly

- **Found by:** an independent test (a model), from reading the code.
- **Symptom:** the bucket sent corrupt replies for about two seconds after a takedown. A retained file in the same pack was lost, regardless of
  `store.deletion_delay`, and `status` reported nothing, because the record of damage ended with the location.
- **Cause:** a member that had failed two reads lost its location, so that the pack could be deleted. A takedown's rounds are a second apart.
- **Fix:** the member keeps its location, as with an unreadable pack on a local disk. The round fails with a message that `status` shows, and repeats until
  the member is read, published again or expired.
- **Cost:** the bytes that are taken down stay in the bucket until then. They are not served.
- **Test:** `scripts/test-regressions L250`.
