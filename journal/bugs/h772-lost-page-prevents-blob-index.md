# H772: an origin that must rebuild its blob index does not become ready while a page is lost (open)

- **Found by:** a review of the fix of H614 (a model).
- **Symptom:** it serves the other paths, but `/ready` fails, and the voters do not change.
- **Cause:** the index needs every page. Readiness and promotions wait for the check that every retained blob is on a majority.
- **Not built:** an index that skips lost pages. It would have to forbid deletions, and be rebuilt when a page returns.
- **Test:** `H772`, an expected failure.
