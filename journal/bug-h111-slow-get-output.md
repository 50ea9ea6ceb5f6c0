# H111: a publish cuts `get --output -` whose reader takes 2 kB/s (open)

- **Found** by the downloads tester (a model). `get` exited 6 after about 5 MB of 42 MB, in three runs of three. At 8 kB/s it completes. At 2 kB/s, curl in `split` mode completed in one run and was reset in another.
- **Cause.** The client's socket and HTTP buffers hold about 5 MB and are refilled in large steps, so the TCP window stays closed for longer than the edge's timeout of 120 s. The resumption finds another version, and standard output cannot start again. No wrong byte is written.
- **Options, none of them built.** Limiting `SO_RCVBUF` and the HTTP buffers to the 240 kB that this reader takes in 120 s would limit every download to about 20 Mbit/s at a round trip of 100 ms. A longer timeout only lowers the rate that fails, and lets stalled clients hold an edge's connections for longer. Resuming a replaced version needs a new kind of request for a token, which must not serve withdrawn content to new readers.
- **Test.** `tests/regressions/cases/h111.txt`, expected to fail.
