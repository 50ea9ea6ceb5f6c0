# T8: two regression cases ended without a verdict on a loaded machine

- **Found by:** a run of all cases at a load average of 107.
- **Symptom:** in one case each of L4 and W15, origins that reached each other through the script's proxies never recovered.
- **Cause:** the scripts. Linux shares the CPU between sessions. Each node had its own, while all scripts shared one with the load. A proxy
  also started two threads per connection. Once that outlasted the origins' connect timeout of 1 s, they retried faster than the proxies
  accepted, so no handshake finished. The origins rightly reported a partition.
- **Fix:** `run.py` gives each script a session. No limit or workload has changed.
- **Failed attempt:** with one event loop for all proxies instead, both cases still failed.
- **Test:** on one core with 30 busy loops in the script's session, both cases failed in the same way. With a session of its own, each passes.
