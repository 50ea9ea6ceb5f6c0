# H260: an origin that copied a peer's state into a malformed store never started Raft again

- **Found by:** a review, and then shown with a database that refuses insertions and has one damaged page.
- **Cause:** one task both repaired pages and copied states. A copy stops Raft until the state is on the disk. That write found the store malformed, moved to a
  new one, and needed a damaged page of the old one, which only the waiting task could repair.
- **Fix:** the copied pages are written before Raft stops, so a malformed store is replaced first and the next copy fills the new one. A full disk no longer keeps
  Raft stopped either. Repairs have their own task, and continue during a long copy.
- **Test:** `origin_copies_a_later_state_although_its_database_is_malformed` in `crates/catalog/tests/consensus/pages.rs`.
