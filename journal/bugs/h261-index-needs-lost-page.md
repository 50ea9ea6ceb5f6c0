# H261: the index of published blobs waited for a page of a replaced state

- **Found by:** a review, and then shown on three origins.
- **Cause:** the index adds the differences between the state that it last indexed and the current one. An origin that cannot apply an entry copies a later state,
  but the index kept comparing with the old one, whose page no origin had. Fills and lease renewals of newer blobs got no answer until a restart, unless a
  response of that origin had pinned the blob.
- **Fix:** after five failed comparisons, the index reads the whole current state.
- **Rejected:** doing so at the first failure. Most pages are repaired within a second, and a pass over 50 million paths delays those fills for 46 s.
- **Test:** `H261`.
