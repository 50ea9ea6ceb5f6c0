# Keeping one archive from harming another

Directed tests of 0.2.0 showed that one publisher could expire other archives' generations, lock itself out, stall all responses for 9 s
and push dates past their bound. Every change of a command's effect below applies from catalog format 3.
`crates/catalog/tests/second_format.rs` holds the hash of 120,000 random commands' outcomes and snapshots as 0.2.0 computes them.

## Unchanged publishes

| Option | Result |
|---|---|
| The publisher skips the commit | Wrong: the delayed commit of a killed publish could then undo a confirmed one. It also misses `--immutable`, which cron jobs repeat |
| Make a generation and expire it first | The printed number soon cannot be rolled back to, and the history still churns |
| Commit, end the overlapping publications, make no generation | Chosen. The last 1,024 such outcomes are kept for retries |

## Retention

A quota of generations per credential protected nothing from an administrator's cron job, and past it even `rollback` failed. It is gone.
At `max_generations`, the archive with the most generations loses its oldest. Counting by prefix alone would let a publisher gain a share
with each new prefix, so the choice descends by path component.

Keeping 16 whole generations of an idle archive would keep 16 old copies of every other archive on disk. Cutting such a tree down to its
prefix would make each snapshot difference as large as the site. So outside its prefix it takes the next retained generation's tree.
A removed archive keeps no generation, since nothing would ever expire it.

## Dates

Each commit slept if dates were an hour ahead, but concurrent ones all slept at once: ten reached 3,606 s. A check in the state machine
against the commit's own time cannot tell a delayed commit from clocks that were set back, which must not stop publishing. So the
proposer states `max_date`: the majority's clock plus an hour, or the one date for which it has waited.

## Work of one command

| Work | Bound |
|---|---|
| Paths behind moved symlinks | 4 million steps. Refusing the commit would let one publisher's symlinks fail another's publish, so the symlinks that are left over fall back to change dates, which are always safe. The committer's own come first |
| Resolving every moved symlink in each commit | 10,000 per credential, of 64 components each |
| Immutable prefixes | A lookup per parent instead of a scan; 10,000 per credential. A limit for the whole site would be one more thing to use up |
| A symlink's former targets | A chunked map: the set was copied for each move |
| Removal of a directory | 65,536 paths per batch |
| New dates for a draft after another commit | Unchanged: linear in the staged paths, so bounded by `max_staged_paths` |

An abort invalidated every publication's count of blob copies. It matters only if the same publication was reopened, so each now
records the epoch in which it was opened.

## Memory of a removed path

An item has 24 bytes, but with 100,000 paths replaced in each of 40 publishes, an origin grew by 140 bytes per file and 400 per symlink.
Keys are hashes, so a large publish copied every chunk of the map, and each state still in use held a copy. Now 256 shards each have a
shared, exactly sized array and a small map of recent items. `tests/removed_paths.rs` measures 70 bytes before and 36 after.
The origin now grows by 78 bytes per file and 290 per symlink (one run each, resident anonymous memory from publish 10 to 40). The part
outside the map was not profiled; the in-memory log, which may grow to half the size of the snapshot, is a candidate.
A symlink's history needs its path and targets, and cannot be hashed.

## Takedowns

Each takedown sent the whole list to every edge, and made each origin list its store. Edges now ask for the changes, and origins delete
just the new blobs. The first version left a blob for the next audit if a response that had only just ended still pinned it; it now retries.

## Commit times, as released in 0.3.0

Responses wait while an origin applies a commit. `cargo bench --profile dev --workspace --bench commit` times the longest ones (four runs on a busy AMD EPYC):

| Commit | Time |
|---|---|
| 2 million new or replaced files, after another archive's commit | 71-330 ms |
| A symlink moves to a snapshot of 2 million files, of which 1% differ | 99-154 ms |
| 400 symlinks move to 50,000 other files | 128-216 ms |
| Any commit, in a site with 10,000 moved symlinks | 20-24 ms |
