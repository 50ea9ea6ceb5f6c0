# H621: a large publish stalled a distant region

- **Found by:** an independent test (a model).
- **Symptom:** while 30,000 files were published, unrelated requests 180 ms away took up to 2.9 s. With 0.5% packet loss, that region refused every request for over a minute.
- **Causes:**
  1. The near majority committed `Stage` entries much faster than the distant origins received them. Those then acknowledged the `Prepare` behind that backlog, so their barriers waited for all of it.
  2. Without a read group, a barrier waited for every entry, although a `Stage` changes no response.
  3. A request of 2 MiB had about 1 s in total, and each expiry discarded it. These connections also used CUBIC, which such loss limits to about 140 kB/s.
- **Fix:** the leader bounds each member's backlog, and empties it before a change. A barrier passes the entries that change no response. Entries travel in requests of 256 KiB over BBR,
  and time out only without progress. See [large publishes](../large-publishes.md).
- **Cost:** a large publish runs at the speed of the slowest origin's link, and a small one beside it waits for up to 2 MiB.
- **Test:** `scripts/test-regressions H621`, with `--manual` also without regions and with a million changes; `requests_pass_neutral_entries_that_have_not_arrived`.
