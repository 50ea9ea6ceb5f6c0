# B1300: silent origins delay a block that restores an earlier list

- **Found by:** an independent test (a model).
- **Symptom:** with four of eight origins silent or cut off from the quorum, a network was unblocked and blocked again. The block reached the edge after 1.4 to 11 s, against under 1 s; with three silent origins, after 0.9 to 3.7 s. The healthy origins refuse the clients meanwhile.
- **Cause:** an edge keeps an origin's last [announcement](../table-versions.md) after its poll has failed, and keeps fetching that version from it. When the site's list returns to that version, the healthy origins queue behind those fetches in `Replica::wait_for_turn`: the fourth for 0.9 s, and later ones for 10 s each.
- **Same mistake elsewhere:** by reading, an `unblock` or an expiry that restores the earlier list, and the `plain_http` table.
- **Fix:** once the table is loaded, fetches for an origin's unchanged announcement have a queue of their own, so a new announcement does not wait behind them.
- **Cost:** after a failed fetch, its retry can run beside another origin's first attempt. Nothing changes at a start, or while fetches succeed.
- **Test:** `scripts/test-regressions B1300`.
