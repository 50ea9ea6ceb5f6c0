# H25: `publish` and `backup` failed on a slow link

**Found by** the libraries tester (a model). At 0.8 Mbit/s both ended in "keep-alive timed out".

**Cause.** hyper's `PING`, or its reply, queued behind the connection's own data for longer than its timeout of 5 s.

**Fix.** hyper's timer reads `TCP_INFO`, and expires only when nothing was received and no backlog was acknowledged for its duration. Other acknowledgements
do not count, since the kernel of a paused process sends them too.

**Cost.** One more descriptor per outgoing HTTP/2 connection. A peer that stops during an upload is noticed up to 7 s later. A proxy that buffers
over 5 s of an upload still hides its progress.

**Tests.** `H25`.
