# Source modification times as validators

## Problem

Every file had the time of its publish as `Last-Modified`. After a cutover from nginx, rclone, `wget -m` and lftp
mirrors fetched the whole tree again, and again whenever a symlink moved to a snapshot with the same files.

The old rule needed no record per request path: the date was the latest creation date of the nodes that the
resolution visits (the *change date*). It is always safe, because a change of the result always involves a new node.
A modification time is not: builds with a fixed time, rollbacks and two writes in one second repeat or lower it.

## Options

| Option | Result |
|---|---|
| Always the modification time, as in nginx | 304 and 206 for other content. Rejected |
| The modification time only if it is after the previous *publish* of the path | Needs no history, but upstream's time is usually before our previous publish of a busy index. Rejected |
| The target's date through every symlink | A symlink that moves back lowers the date. Rejected |
| Keep each symlink's former subtrees and replay them per request | Unbounded memory. Rejected |
| A date per file, and a table per moved symlink | Chosen |

A file's own path needs only its previous date, which the record of former content now holds (8 more bytes). A
symlink that is the first thing at its path is *transparent*: its paths have returned only what its target has. Any other
symlink gets a table, filled at commit by comparing the old and the new resolution. A record counts only while the
path's change date equals the recorded one. Loops (`ubuntu -> .`) make the set of request paths infinite, so no complete table exists.

The first version had a record for every file and fell back to the change date without one, which is safe however the table is
filled. Moving a symlink then took 487 ms for 400,000 files and 2.6 s for 2 million (development build), and responses wait for a commit.
Now a path that meets no further symlink defaults to its file's date, and the comparison of those paths is complete: a merge of two
sorted directories that records only exceptions. Other paths keep the safe default and a budget. The same moves take 52 ms and 231 ms
in that build, and 20 ms and 107 ms in a release build. A snapshot whose files all have new times still needs a record for each.

## Wrong guesses

- A path that is absent before a move could take its target's time if it had held no *other* content. It cannot: the
  same content may have been served with a later date, which the next content could then repeat. The test is whether the path has ever held anything.
- A transparent symlink's own date could count, as before. Then a replaced target with an older time lowers the date.
- A target such as `a/../b` can be transparent. `a` may have been a symlink.
- A file that one publication writes twice can take the second date from the first. The first may be the draft's date, which the commit raises. The seeded test found this one.

`concurrent_publications_never_reuse_a_date` checks 121 request paths after every commit of 300 seeded histories.

## After a loss of history

A forced recovery or a second bootstrap cannot know the lost dates. Refusing date conditions would not help, because
apt, wget and curl compare dates themselves. So dates get a bound: commits are paced once dates are an hour ahead of the
clock, and the loss raises every date to an hour ahead. The entry precedes the membership that starts the epoch, so
no response comes between the two.

Empty disks cannot tell a first bootstrap from a second one, and the first must use modification times. A marker
that `bootstrap` writes would be lost together with the publishing host, which fails unsafely. So `init` writes the marker, and
`bootstrap` removes it. It names the inode and status change time of the CA's key, so that a backup does not restore it.

## SHA-256

It is stored in the file's node, at 32 bytes per path. A map by blob would need its own collection. The publisher computes it
beside BLAKE3 for files that miss the hash cache, so the file is read from disk once. The hash cache keeps its format.

It cannot be computed in parallel, and it precedes the upload. Three alternating runs on a loaded machine, with three origins on tmpfs:

| Publish | 0.1.0 | With dates and SHA-256 |
|---|---|---|
| A 1 GB image | 1.6-2.7 s | 2.7-4.5 s |
| 20,000 files of 4 KiB | 1.3-2.4 s | 1.8-2.4 s |
| 400,000 hard links | 2.6-3.7 s | 3.5-6.1 s |
| The same, unchanged | 0.5-0.7 s | 0.6-0.8 s |

The second build also has every other change of the release, so these are upper bounds. Overlapping the SHA-256 with the upload
would need a change that is staged after the upload; it was not built.
