# W102: a read of a file's start or end can belong to a longer download

- **Found by:** an independent test (a model).
- **Symptom:** a reader that has the trailer of one version gets the header of the next, as from nginx. A cache with slices of at most
  32 KiB cuts a replaced file, as in [W100](w100-slice-cache-cuts-file.md). Release 0.4.0 refused both requests.
- **Cause:** the fix of [B100](b100-header-read-is-refused.md) exempted such reads for every client, although each is also the request of one that joins them with other ranges.
  Release 0.5.0 kept that for convenience.
- **Fix:** only a client with the capability `reads_file_ends` is exempt. freshclam has it: it reads `bytes=0-511` to learn a database's version, and then downloads a whole signed file.
  A location can give it to others. The history checker again requires 412 for a header read.
- **Rejected:** a guard for some time after each change would refuse header readers at random, and would not help the cache.
- **Cost:** `curl -r 0-511` and readers of a zip file's directory get 412 at a replaced file unless they name its version. Settings with the new key need catalog format 8.
- **Changed test:** B100's case now has the setting, or freshclam's `User-Agent`.
- **Tests:** `W102`.
