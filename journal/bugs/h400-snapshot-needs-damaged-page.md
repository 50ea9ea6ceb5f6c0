# H400: an origin with a damaged catalog never caught up

- **Found by:** seed 2 of the fault suite. No release has it.
- **Symptom:** an origin without its snapshot file logged one unreadable page, and was not ready 120 s later.
- **Cause:** it reused the damaged page, which the open publication in the leader's snapshot needs. Peers looked for a page only in the stores that their applied state refers to,
  and a small catalog that has changed completely since its last snapshot refers to none.
- **Wrong guess:** the consensus thread had unwound. Random damage under publishes did not reproduce it in 48 restarts.
- **Fix:** a peer looks in all its open stores.
- **Test:** `H400`.
