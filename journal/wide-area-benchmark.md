# Emulating a wide-area network on one machine

## Problem

The first wide-area figures needed seven machines and a quarter of an hour per run, which is too slow for trying designs. The development kernel has no netem.

## Options

| Option | Result |
|---|---|
| A TCP proxy that delays bytes | Rejected without a run: each half has a round trip of microseconds, so handshakes, slow start, pacing and loss recovery all vanish |
| vde's `wirefilter` | Not tried. It takes two processes and two tap devices per link, and delays by host instead of by pair |
| A TUN forwarder in Rust, one packet per segment | Not built: 50 MB/s over three hops is 150,000 packets a second, and a build step besides |
| A TUN forwarder in Python that accepts segmentation offload | Chosen. A read returns up to 44 segments, so a whole run takes about one core |

With offload, dropping a packet would drop up to 44 segments at once. The forwarder therefore draws loss per segment and cuts the packet around each lost one.

## Does it match real machines?

Commit 0bbc685, 3 origins in eu, seconds. Separate machines have MTU 1500 and BBR. One run each, and the emulating machine had a load average of 25.

| Job | Emulated: splitkey, nginx edge | Separate machines: splitkey, nginx edge |
|---|---|---|
| apt, cold | 75.5, 17.5 | 76.1, 17.3 |
| apt, warm | 6.57, 2.87 | 6.47, 2.79 |
| 50 small packages, warm | 6.29, 0.93 | 6.20, 0.83 |
| One package, warm | 0.399, 0.086 | 0.392, 0.084 |
| Image, cold | 10.4, 9.63 | 9.58, 9.43 |
| Image, warm | 6.08, 5.50 | 3.85, 3.40 |

Only the last row differs: real paths carried 45 to 80 MB/s, depending on the pair of machines, and the emulated ones carry 50. A faster path makes the fixed cost of the handshake weigh more in a ratio.

## Cold runs

A cold run needs empty caches on nine edges, and the client's machine cannot restart them. Publishing a fresh copy of every file for each cold run would avoid restarts, but it triples the data and leaves the peers' connections warm. Instead a *round* is one command on all machines: edge machines restart their edges with empty caches, and the client's machine waits 8 s and runs each job cold and then warm. Each job's files end with an archive member that names the job, so no job warms another.

## Mistakes

- RPM files differed between machines, because rpmbuild records times and the host name, and the check of the downloads failed on the first run on separate machines. Comparing only the end of the payload did not help, since its checksum covers the times. The build is now reproducible.
- Running two rounds from one shell command let the edges' machines restart twice before the client had begun, so the second "cold" run was warm. A cold run that fills nothing is now an error.
- With `/dev/null` as its status file, apt locked `/dev/lock-frontend`, and concurrent benchmarks collided.
- Two fleets in one emulation doubled the cold apt time of both (13 s against 6 s). The probable cause is that their edges pad their connections at the same moment, on the same paths. Compare two builds that pad in separate runs.
