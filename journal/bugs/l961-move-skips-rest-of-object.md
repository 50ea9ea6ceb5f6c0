# L961: a move counted a partly read object as read back

- **Found by:** an independent test of the fixes (a model), from reading the code.
- **Symptom:** an object failed for 3 s during `store move bucket`, and its last segment was wrong. The move ended, and the origin deleted the only intact copy.
- **Cause:** the reading of a large blob stops at its first damaged segment, since the next pass replaces the object. But a recheck of that segment can end the record first, and no pass read the object again.
- **Fix:** a large blob counts as read only if it is intact. A pass skips the objects whose members are all recorded as damaged, so damaged garbage does not hold up the move.
- **Cost:** such an object is read again.
- **Test:** `scripts/test-regressions L961`.
