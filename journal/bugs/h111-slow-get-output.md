# H111: a publish cuts `get --output -` whose reader takes 2 kB/s

- **Found** by the downloads tester (a model). `get` exited 6 after about 5 MB of 42 MB, in three runs of three. At 8 kB/s it completes. At 2 kB/s, curl in `split` mode completed in one run and was reset in another.
- **Cause.** The client's socket and HTTP buffers hold about 5 MB and are refilled in large steps, so the TCP window stays closed for longer than the edge's timeout of 120 s. The resumption finds another version, and standard output cannot start again. No wrong byte is written.
- **Rejected options.** Limiting `SO_RCVBUF` and the HTTP buffers to the 240 kB that this reader takes in 120 s would limit every download to about 20 Mbit/s at a round trip of 100 ms. A longer timeout only lowers the rate that fails, and lets stalled clients hold an edge's connections for longer. Resuming a replaced version needs a new kind of request for a token, which must not serve withdrawn content to new readers.
- **Fix.** `ReceiveBuffer` watches each socket of the client. After 45 s without an arrival, it moves an eighth of the queued bytes, at least 256 KiB, to memory, and repeats that every 5 s until the window reopens. Edges need no change, and a reader that keeps up causes no copy.
- **Cost.** Up to about 128 MiB of memory for a connection and 256 MiB for a process. A reader that has stopped holds its connection to the edge, and so a draining edge's process, until then instead of for 120 s. Waiting bodies take about 5 kB/s each from the current one, which they save later.
- **The limit.** A reader that has stopped must run into some bound, and [the manual](../../docs/digest-mode.md#slow-readers) states it. At that limit the edge's timeout applies again. By calculation, a stopped reader reaches it after 3 hours with a queue of 5 MB or 30 minutes with 32 MB, and 16 waiting bodies after about an hour. Multipart responses are [H135](h135-publish-cuts-multipart-response.md). A temporary file would lift the limit, but a stopped reader would then fill a disk.
- **Test.** `scripts/test-regressions H111`; `drained_bytes_keep_their_order_and_stay_within_the_budget`.

## Still open

The limit is a known issue again, since it cuts a download. It has no test, which would take 30 minutes.
