# Counting copies instead of reading reports of losses

## Problem

A commit counts the copies of the files that it changes. For an unchanged file, a publish asked whether any origin had
*reported* it lost. Each way in which a report could be absent was a bug with a special case: a long list (L39), a loss that
only peers knew (L52), one that a single peer knew, a lost notice, a silent origin (L55), and the waits that those fixes added
(B79, B88). A loss that nobody had noticed was always confirmed.

## Options

| Option | Result |
|---|---|
| More reports and notices | Three rounds of fixes left two cases that no report can cover |
| The publisher sends its list of blobs | Not built: 40 MB from the publisher for each million files, where it now sends directory names |
| The origin examines the whole prefix | Not built: one file published at `/` would cost as much as the site |
| Each voter walks its own catalog | Not built: a voter that lags cannot answer, which was B79 and B88 |
| The publisher names its directories; the origin sends their blobs to the voters, which `stat` them | Chosen: the cost follows the source, and 0.4.0 peers already answer that request |

A batch of 4,096 blobs ends as soon as each has a majority, so a slow or distant voter costs nothing. A pack needs one `stat`
for each batch.

## What a shortage means

| Copies | Verdict |
|---|---|
| None | Uploaded again |
| Some, but the answering voters leave no majority | Uploaded again |
| Some, and the answering voters can store a majority | Uploaded again |
| Some, and only silent voters could complete a majority | Accepted, if the blob is confirmed and the publish only withdraws ([L614](bugs/l614-publish-counts-silent-voter.md)) |

**The record of unconfirmed blobs cannot be deleted.** The first plan was to count and keep no state. But take three voters: one
has the file, one is full and one is down. If the file was confirmed, a publish that withdraws another must succeed
([H90](bugs/h90-deletion-needs-copies.md)). If that copy is what a failed upload left, it must fail
([L38](bugs/l38-rerun-confirms-single-copy.md)). The disks and the answers are the same, so one bit of history is needed. The count
now writes it, before it names a blob for upload. The hook in each upload, with its read barrier and its query of the peers, is gone.

**A catch-up is no exception.** The first version counted a voter in its first catch-up as a holder, with a warning, so that no publish
would wait for days after the loss of most disks ([H91](bugs/h91-publish-waits-for-catch-up.md)). That confirmed a single copy after any
two restarts ([L80](bugs/l80-publish-trusts-restarted-voters.md)). A publish now waits, but only for the files of its own source.

## Review

A review on paper found two faults in the first design, and both were fixed before it was built:

- It confirmed every known minority with a warning, after waiting 3 s for repair. Then only a catch-up got that, until L80.
- A lost blob could be uploaded under a new path of another archive, which no count had covered. If that upload failed, the one
  copy later passed as confirmed. Repair now also records a blob that every member says it lacks.

It also asked that the count's cost be bounded at its receivers (8 long batches at once), and named the limits below.

## Cost

An unchanged publish of 1,000,000 paths to three origins, alternating with release 0.4.0's source four times. Development profile,
tmpfs, 32 cores at loads of about 100 and 45. The paths are hard links to 100,000 and 1,000 files, which the count does not merge.

| Blobs | Before | After | CPU time of the three origins |
|---|---|---|---|
| In packs | 1.24 to 1.68 s | 1.33 to 1.55 s | From 0.3 s to 1.7 s |
| Each in a file (over 256 KiB) | 0.60 to 0.81 s | 0.96 to 1.29 s | From 0.3 s to 6.1 s |

The origin sends each other voter 35 bytes for each file. Disks with cold inodes were not measured; each audit makes the same calls.

## Limits

- A `stat` does not find flipped bits. A read or the scrub does, and the next publish then uploads the file.
- Copies can be lost between the count and the commit.
- One copy can still pass as confirmed if its loss was unnoticed or an origin was down, the upload under a new path failed, that
  publication has been released, and another voter is silent at the later count.
- A 0.4.0 publisher names no directories, so it gets a count only of what the origin that it asks lacks. A 0.4.0 origin that a
  publisher asks still reads reports.
