# Who takes what: the finished log and the statistics

## Problem

A review aborted 20 downloads of a 100 MiB file. The access log, written when a response starts, counted 2,097 MB, and 16 MB had been sent. The outcome log
had the right bytes but no `User-Agent`, and the two shared no ID. Nothing summed the origins.

## The log

| Option | Result |
|---|---|
| Write `combined` at the end, as nginx does | Rejected: the manual of 0.4.0 promises a line at the start with the whole length |
| A third file | Rejected: another path to rotate and check |
| **`format = "finished"`** | The combined fields with the sent bytes, and then all others. GoAccess 1.7 ignores the rest with `--log-format=COMBINED`, and its bandwidth equals `stats` to the byte in the test |

One `ResponseRecord`, with all client text in one allocation, now feeds both logs and the statistics. A descriptor carries it as the start of the outcome log's JSON
line, which is what 0.4.0 sends and appends to, so a download can move between releases without a new message.

`claimed_sent_bytes` could not be reused. An attached part leaves out the records that the edge held when it moved, an orderly close in passthrough comes before
the last credit, and in digest mode the body is the manifest. `sent_bytes` covers the first two. In digest mode it is the granted length: the true figure needs a
report from the edge for each read, which would cost the origin the per-byte silence that the mode exists for.

## The summary

| Option | Result |
|---|---|
| Exact maps | Unbounded: clients choose paths, agents and IPv6 networks |
| Count-Min sketch with a heap | Overstates, so an innocent network can appear to be heavy |
| Misra-Gries | The right bound, but it subtracts from every key, so even the heaviest is never exact |
| **Space-Saving with batched eviction** | The same bound of total / 1,000 after any merges. It keeps the counted bytes and the possible error apart, so a key that was never evicted is exact |

Each worker counts into its own summary of 10 s. The next response after an interval's end wakes one task, which merges it into rings of 10 s, 5 min, 1 h and 1 day.
A request merges them too. So an idle origin does nothing, and no relay thread waits for a merge. The counts are not saved: they can be recomputed from the log.

On three origins, 30,000 downloads in split mode and passthrough gave 120,000,000 bytes, exactly what the load generator verified. Twenty downloads of 200 MB that curl
aborted after 800 kB counted 24.9 MB, and the edge had written 25.0 MB to their sockets.

## Cost

Release build, one origin worker, 256 clients on kept-alive connections, 4,000 files of 4 kB with Zipf popularity, on a machine with a load of 50 to 110.

| Measure | Statistics off | On |
|---|---|---|
| Origin µs per request, four alternating runs | 12.6, 11.7, 10.3, 9.6 | 13.2, 13.5, 13.1, 10.2 |
| The same with 10% new connections | 24.8, 29.0, 28.2, 28.1 | 26.8, 26.1, 29.1, 29.2 |
| `perf` share of the new code, the allocator, `memcmp` and `memmove`, three runs | 12.3%, 11.2%, 12.0% | 15.9%, 16.3%, 16.4% |

The guess was 100 ns, or 1%, and the statistics were first on by default. The profile shows 4%, and the noisy totals more. So they now run by default only where a log
is written, which builds the record anyway. `memcmp` was a third of the increase. Two of the five keys were empty, and glibc's masked loads are slow on a dangling
pointer, so absent keys are now `-`; that gain was not measured separately.

`[T; RESOLUTIONS.len()]` in a field's type compiled incrementally, but was a query cycle (E0391) in any other build.
