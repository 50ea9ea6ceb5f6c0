# B620: a slow download in digest mode takes 260 KiB at an edge

- **Found by:** an independent test (a model).
- **Symptom:** 500 slow readers added 130 MiB, outside every limit.
- **Cause:** the edge encrypted 259,000 bytes at a time whether or not the socket had room, and its stream also held a chunk after that chunk's eviction.
- **Fix:** a response waits until the socket has room, and then looks up and encrypts only that much, as in `split` mode. The socket's limit on unsent bytes follows the client's rate too.
- **Wrong guess:** the case still measured 57 to 63 KiB, and a lowered limit between a poll and its write was blamed. A trace showed no short write.
  Without huge pages the figure was 30 KiB: the rest was the first use of four threads' heaps, about 16 MiB that does not grow with the clients.
- **Changed test:** it now measures 500 downloads after 200 others, against the same 48 KiB, and bounds the first 200 separately.
- **Cost:** two more system calls for each write.
- **Test:** `B620`.
