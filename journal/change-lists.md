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

## Lists that cannot be trusted

Release 0.5.0 took rsync's output as fact. It is none: an interrupted rsync makes changes that it never prints (W600), a log file omits modes (W601), an old list
deletes what is back (L606), and every list is relative to the source, which a rollback or a restore has left (W618). Each earlier repair had added a special case.

Now `--itemized-from` with marks means a full publish with `--delete`, and the list only saves the scan if three things are proved:

| Claim | Evidence |
|---|---|
| The list has every change of the source | It is one run between `# begin`, which the job syncs before rsync starts, and `# end`, which it writes after exit code 0 |
| The site equalled the source before that run | A record in the cache directory, deleted at the start of each publish and written after its commit. The origin lists the later generations, and all must be expiries |
| The source has not changed since | Written paths exist, deleted ones do not, and no new mode or hard link affects an unlisted path |

The record has the publish's base generation as well as its number: a rollback can commit between them, beside a publish without changes.

| Rejected | Why |
|---|---|
| Always comparing everything | It is the simplest, and rsync walks the tree anyway. But it takes ten times as long at 200,000 files, and conflicts with every other command of the archive |
| rsync's closing line from `--stats` as the evidence | An interrupted run followed by a complete one looks like one run. With `-v` there is an opening line, but a power loss can drop it |
| Adding the difference between the recorded generation and the current one to the list | It is empty after another host's publish and a rollback to that generation |
| A flag in the catalog, set by a rollback | It needs a new format, and says nothing of a restore or of a lost list |
| Refusing a doubtful list | The job keeps it, so it would stop until an operator came |
| Deleting only listed paths in the full comparison of a job with marks | A deletion whose line a power loss has taken would stay for good. A job without marks does that, because it never declared that its directory has the whole archive ([L900](bugs/l900-unmarked-list-deletes-unlisted-paths.md)) |
| A full comparison for `--files-from` | The list may be all that its user allows to be published ([W761](bugs/w761-plain-list-does-not-repeat-lost-lists.md)) |
| A full comparison whenever a list deletes three files, for the guard | Nearly every update of a mirror does |

The guard's tests only get easier to pass as more remaining files are known. So a list reads pages of the catalog, innermost directories first, until the tests pass or the prefix is complete.
A directory that the source lacks counts as gone, not as an empty mount point, because lists of removed files rarely name it.

A wrong guess: B231's check that the directory equals the site in all unlisted paths told a wrong directory from an interrupted rsync. An interrupted rsync causes such differences too. The guard now has that job, as in a full publish.

70 changed and 30 deleted files, with `--delete-after`. Development builds, ext4, one origin, 32 cores at a load of about 50; seconds, the range of four alternating runs.

| Publish | 20,000 files, before | After | 200,000 files, before | After |
|---|---|---|---|---|
| rsync's list with marks | 0.05 to 0.06 | 0.04 to 0.06 | 0.06 to 0.09 | 0.05 to 0.10 |
| rsync's list without marks | 0.05 to 0.06 | 0.10 to 0.15 | 0.05 to 0.14 | 0.55 to 0.93 |
| `--files-from` and `--remove-from` | 0.05 to 0.06 | 0.04 to 0.05 | 0.06 to 0.07 | 0.05 to 0.10 |
| No list | 0.12 to 0.15 | 0.10 to 0.11 | 0.61 to 0.95 | 0.59 to 1.08 |

## Lists without marks

The job of release 0.5.0 writes no marks. A difference that its list does not name is a change that an interrupted rsync has not printed, a local file, or another command's work.
A filter by status change times tried to tell these apart, and caused W1070, W1120, W1121, W1124 and W1160 to W1162: times also change for other reasons, and each fallback published everything.

Now such a job writes what release 0.5.0 did, repeats its own undone writes, and withdraws private paths. It moves a symlink that the site has too, which discloses nothing and is what W600 lost.
It still compares the whole directory, and every run names each other difference with the remedy. The filter and its record of private directories are deleted.

| Rejected | Why |
|---|---|
| Refusing any unlisted difference | A job with one local file would stop at the upgrade, and every job at an interrupted rsync |
| Updating every file that the site has | It overwrites another directory's version of a path (W905) |
| A record of the source at the last run | A new local file and an unprinted one still look alike, and the first run after the upgrade has no record |

Cost: after an interrupted rsync, a new link or directory that it has not printed waits for a full publish. A job with marks has no such gap.
