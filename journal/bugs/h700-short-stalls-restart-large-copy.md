# H700: short stalls between origins keep a large file from ever being copied (open)

- **Found by:** an independent test (a model), on release 0.5.0.
- **Symptom:** an origin with an empty disk needs 10 s for a file of 80 MiB. If each of its links stalls for 1.2 s every 9 s, one link at a time, it still lacks the file after 60 s,
  and its peers have sent it five times over. The site stays one copy short (PUB-20, AVL-7). At real sizes: a 4 GB image at 100 Mbit/s, and one stall on each link in five minutes.
- **Cause:** `Exchange::download_blobs` excludes a peer for the rest of a pull after one silence of an election timeout, or one failed request (`poll_peer_until`, `Schedule::record_failure`).
  Once all are excluded, it drops the `IncomingBlob`, and with it every verified segment. The next round of repair starts at byte 0.
- **Same mistake elsewhere:** a restart of each peer during the pull has the same effect once. A publish whose copies to the majority meet such stalls repeats them (it ended after 27 s instead of 15).
- **Test:** `H700`, `storage/test_short_stalls_restart_large_copy.py`.
