# X70: a publisher's checks of copies exhausted an origin's memory

- **Found by:** an independent test (a model).
- **Cause:** each mention of a directory in each request listed its blobs, at 40 bytes a file, and a credential could have 16,384 requests open.
- **Fix:** a request's directories are deduplicated, and a credential runs 8 checks at once. Further ones wait.

| Requests for a directory of 50,000 files | Growth before | After |
|---|---|---|
| One of 2 kB, which names it 400 times | 798 MiB | 8 MiB |
| 600 at once | 3,750 MiB | 111 MiB |

Downloads continued in both. The longest publish of another archive took 1.19 s before and 0.26 s after (one run each, packed files, 32 shared cores).

- **Test:** `scripts/test-regressions X70`.
