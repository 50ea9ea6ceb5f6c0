# A proxy that a build farm shares

## Pipelines

Release 0.4.0 revalidated each pipelined response at its turn ([W16](bugs/w16-pipelined-response.md)). Any rule that needs an origin's answer to a message sent after each
turn costs a round trip for each response, so no implementation of it can match a direct download.

The site has no such rule: a response starts, and keeps its version, when a window of at least 512 KiB remains ahead of it. The proxy now uses that window, and also keeps the limit
of 2 s, which the site does not have. A response outside either is revalidated, in one round trip with those that the client is expected to reach in 2 s.
So the proxy is as fresh as a direct download, and less fresh than in 0.4.0 for up to 2 s after a request.

Seconds for apt to fetch 200 cached packages (20.9 MB), in three alternating runs of `experiments/proxy-pipeline/measure.py`. The build had no LTO, and the load average was 30 to 80
on 32 cores. The delay does not apply to TCP's handshake or slow start, which favours the proxy, as it opens more connections.

| System, and apt's pipeline depth | 0 ms | 30 ms | 150 ms | Origin share |
|---|---|---|---|---|
| Direct, 10 (the default) | 0.13, 0.22, 0.13 | 0.96, 1.11, 1.08 | 3.77, 3.80, 3.80 | 0.4% |
| Proxy of 0.4.0, 10 | 0.20, 0.21, 0.15 | 7.00, 6.64, 6.67 | 31.28, 31.35, 31.26 | 1.3 to 1.5% |
| Proxy, 10 | 0.11, 0.12, 0.11 | 1.90, 1.91, 1.75 | 7.34, 7.34, 7.13 | 0.9 to 1.0% |
| Proxy, 32 | 0.15, 0.12, 0.15 | 0.84, 0.81, 0.82 | 3.30, 3.35, 3.20 | 1.1 to 1.4% |
| Direct, 32 | 0.14, 0.11, 0.12 | 0.39, 0.37, 0.39 | 1.57, 1.59, 1.61 | 0.4% |

The window gains 4.3 times at 150 ms, and the depth of 32 another 2.2. At equal depth the proxy takes twice as long, which is digest mode's floor: the blob's request needs the manifest's
hash and token, and apt sends its next request only after a response.

Not built:

- **The window only for immutable files.** It is stricter, but leaves every pool that is not marked immutable at a round trip for each package.
- **A limit of 2 s alone**, as in 0.3.0. A stalled client would get an old index behind any number of bytes.
- **A cache of verified blobs.** A farm's second machine would need one round trip. The first gains nothing, and origins would count bytes that no edge sends.
- **`split` mode from the proxy to the site.** It would equal a direct download and end H126 and B59, but needs a second client on OpenSSL, and makes downloads depend on their origin again.

The window gave a wrong answer ([W608](bugs/w608-proxy-starts-replaced-response.md)), and release 0.5.1 replaced it with batches of revalidations whose answers last 25 ms.
The same measurement, with development builds at a load average of 50:

| Proxy, and apt's depth | 30 ms | 150 ms | Origin share |
|---|---|---|---|
| 0.5.0, 10 | 2.00, 1.88, 1.79 | 7.36, 7.52, 7.32 | 0.9 to 1.0% |
| Batches, 10 | 2.44, 2.51, 2.57 | 10.28, 10.31, 9.71 | 1.3 to 1.4% |
| 0.5.0, 32 | 0.99, 0.94, 0.87 | 3.27, 3.50, 3.39 | 1.2 to 1.5% |
| Batches, 32 | 1.02, 1.14, 1.11 | 3.78, 4.12, 4.55 | 1.8% |

That costs 1.2 to 1.4 times, where a return to 0.4.0's single revalidations would cost 4.3 times.

## Limits

Two semaphores of `max_connections` bound the connections and the requests that start before their turn. Without a permit, a request starts at its turn, so a full proxy is slower
but refuses nothing. With 1,100 connections that each pipelined 32 files of 32 MiB and read nothing, the process stayed at 3,221 MiB and 5,129 descriptors.

Connections from other networks are closed without a 403, which would let them hold permits. Clients inside `allowed_networks` have no shares: one can hold every connection.
