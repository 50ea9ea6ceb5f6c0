# B1480: a second restart during an upgrade counts quota usage twice

- **Found by:** a test of the fix of [H643](h643-origin-misses-quota-changes.md) (a model). Release 0.5.0 alone passes, and so does this release alone.
- **Symptom:** a client got 403 after 20 of 24 MiB. The only upgraded origin had been restarted in place while the others ran 0.5.0, and those took over the wrong sum when they were upgraded.
- **Cause:** a balance of 0.5.0 includes the charges of upgraded origins. A new process subtracts the totals that it knows, but its predecessor's arrive a second later, and were added on top.
- **Fix:** when an account first gets a process's totals, they are deducted from its `legacy_bytes`, down to the sender's value (`deduct_new_totals` in `traffic/usage.rs`).
- **Cost:** a starting origin that charges a client before it has copied the table can make the others forget that many bytes, on the day of an upgrade only.
- **Test:** `B1480`; `predecessor_counts_once_after_a_balance_of_release_0_5_0`.
