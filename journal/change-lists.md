# Change lists, and a scan that forgets

## Problem

A publish of 100 files into a tree of 10 million read all of it, and held about 340 bytes per file. A bucket could be published only through a local copy.

## Design

- **A list selects; the source decides.** The scanner reads only the listed names and their parents, and the rest of the plan is that of a full publish.
  So secrets, private modes, exclusions and symlinks need no second set of rules, and a path that is listed as both written and removed needs no order.
- **Batches.** A scan reads 65,536 entries breadth first, hashes them, and compares their directories with the origin's hashes. A subtree that needs no change
  becomes its file counts, for the deletion guard, and a 64-bit fingerprint, for the second pass. The first batch is kept whole, so a small source has one round trip and exact conflicts.
- **`export --update`** is the same comparison in the other direction. It keeps no generation number, so it repairs any local damage.
- **A bucket** is listed twice without a delimiter, and the listing stands in for the directories. The `ETag` takes the inode's place in the hash cache.

## Options

| Rejected | Why |
|---|---|
| Dropping only the files of unchanged directories | PyPI has one directory per file |
| One request per directory of a bucket | The same |
| A hash cache in scan order, read as a stream | It saves the last 48 bytes per file, but every existing site would hash its whole tree again |
| Size and date as the test of `export --update` | Two versions can share both. That also hides a change from rsync, so the export moves such a date by a second |
| Ignoring unknown lines of rsync's output | A log without `-i` would be an empty list, and the publish would succeed |
| Sending a large object as one stream, which saves a download | Origins that write to a bucket need each segment's proof first. Keeping the proofs from the hashing costs 0.05% of an import's size |

## Measurements

10 million hard links in 100,000 directories on tmpfs, three origins, 32 cores shared with other work, one run each unless stated.

| Publish | Seconds | Peak memory, MiB |
|---|---|---|
| No change, release 0.4.0's publisher, which counts no copies | 8.1 | 3,362 |
| No change | 27.5 | 657, of which the hash cache is 458 |
| 100 new files, by a scan | 20.3 | 665 |
| 100 new files, by a list (three runs) | 0.10 to 0.11 | 72 |
| The import | 130 | 5,794 |

The scan became slower: it waits for each batch's hashes and count of copies before it reads the next. An import still holds its whole plan, so a larger one goes in parts.
