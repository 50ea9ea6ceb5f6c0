# T433: Independent test of the blob index, incremental backups and disk deadlines

It found [L430](l430-backup-reuses-damaged-page.md), [B431](b431-late-object-outlasts-takedown.md) and [B432](b432-commit-repeats-upload.md), and no case in which the index lacks a retained blob.

## Run once each, without a failure

| Area | Scenario | Check |
|---|---|---|
| Index | 3 origins, also upgraded from 0.4.0 with its backup: 125 publishes in nested archives, with `--delete` and `--delete-after`; rollbacks; added and removed archives; 33 restarts in place; 24 crashes, 9 with a random saved index of any origin and 7 with an erased catalog; killed backups | No blob is missing; each origin has exactly the backup's large blobs; every retained generation exports the same after a restore |
| Index | 300,000 blobs, so three slices | A released blob goes in the next audit, also after a restart; a vanished file is noticed; 200,000 files export intact after the removal of the others |
| Backup | 9 generations of 20,000 paths, backed up during each publish, with two collections of pages | The last backup, two snapshots made of hard links and a preserved catalog restore |
| Deadlines | 200 or 400 ms for each read on all origins; 200 ms on the only two that run | Every file is right, in 28, 59 and 28 s (27, 77 and 24 s without deadlines) |
| Deadlines | Two of three disks hang at random; a takedown while both hang | Every file is right; then 404 |

## Suspicions from reading

- A fill has no fallback to the local disk: while one read hangs, an uncached blob that no peer has gets 503, although its own read might succeed. Repair and the edge's retries should cover that.
- A diverted lookup assumes presence, so a blob that is lost everywhere, or lifted and not uploaded again, gets a 200 that is cut instead of a 503.
- `backup --verify` of a damaged catalog starts a new page store before it may refuse the site, so each refused run can leave one until a run succeeds.
- A publication that begins and ends between two updates of the index releases no hint, so its uploads wait for the cursor.
- `--verify` does not read the pages of a preserved catalog beyond its trees.
