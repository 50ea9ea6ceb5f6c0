# X11: an edge's credits stalled disk loads and prolonged handshakes

- **Found** by the follow-up tester (a model). After six credits on each of 150 connections, every download that needed the origin's disk hung. A credit of one byte every 5 s kept a handshake open.
- **Cause.** A loaded chunk holds one of its worker's 64 read permits. If the reserve shrank during the load, the chunk waited for a credit and kept the permit. The handshake's timeout counted from the last credit.
- **Fix.** A loaded chunk is always tagged. The handshake's timeout counts from its first turn. The twin, found by reading: queued loads of closed connections still ran, although admission no longer counted them. They are dropped.
- **Cost.** At most 256 KiB of tags beyond a shrunken reserve.
- **Test.** `scripts/test-regressions X11`, and `queued_loads_of_closed_streams_are_dropped`.
