# B4: an origin exceeded its uplink cap and its passthrough rate

**Found** by the fleet tester (a model). **Tests:** `scripts/test-regressions B4`.

## Passthrough above its base rate

- **Cause.** Bodies without budget shared the base rate so as not to time out, and the same rate also refilled the budget.
- **Fix.** They share a quarter of it, which the next refills repay first. The rate fell from 1.1-1.5 to 1.00 MiB/s.

## After a restart in place

- **Cause.** Each process had whole budgets: 142 Mbit/s under a cap of 100.
- **Fix.** A replaced process reports its bytes every 10 ms, with its connections, memory and passthrough spending. The successor charges them, and its reply pauses the replaced processes if they overdraw the cap together.
- **Rejected.** A fixed split would halve an origin's uplink for as long as one slow download lasts.
- **What remains.** A replaced process of 0.3.0 reports nothing. Bodies that a replaced process has admitted draw on its own copy of the passthrough burst.
- **Cost.** Up to 100 local requests a second from each replaced process.

## When stalled edges resume

- **Cause.** Fill took its tokens before it entered a connection's queues, which hold about 1 MiB and emptied all at once: 308 Mbit in a second under a cap of 200.
- **Fix.** A second bucket counts fill at the socket write, and a full socket's unsent bytes when it becomes writable. That second now has about 180 Mbit.
- **What remains.** The kernel sends what a stalled socket already holds without asking: up to 320 KiB for each fill connection, which later writes make up for, and about 512 KiB for each relay link, which they do not. A second that ends with the resumption can exceed the cap by that much.
- **Cost.** One more lock for each write of fill.
- **Attempt on the remainder.** With 16 edges and a cap of 10 Mbit/s, that second has 27 Mbit (`--full-sockets`, expected to fail). With `TCP_NOTSENT_LOWAT` at 16 KiB it had 6, but each socket still held 50 kB, so enough connections exceed any cap. It was left out: it would wake every link's writer far more often, which was not measured. Subtracting all stalled bytes from the rate would let each edge withhold 168 Mbit/s with its 64 connections.
- **Second attempt.** At 16 KiB, no run with 16 to 64 edges exceeded the cap, but 40 edges reached a cap of 4 Mbit/s, and the burst still grows with their number (5 Mbit for 16, 7 for 40). One cold download over loopback was no slower: 410 to 508 MiB/s against 396 to 464, in six runs each of a development build on a loaded machine. It was left out again, because it only shrinks the burst. It also moves each relay link's backlog to where admission counts it as delay, and neither that nor long paths have been measured under load.
