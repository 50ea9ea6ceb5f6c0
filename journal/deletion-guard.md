# A mount that disappears

## Problem

The guard refused a directory of 90 images that kept no file or one. It passed one that kept two, or whose mount point was gone, as after an
automounter's failure, unless the prefix as a whole lost half of its files or nine tenths of its bytes. But a mirror removes whole directories
every day: packages and dated snapshots.

## Options

| Option | Result |
|---|---|
| Refuse any directory of 10 files that is gone | Refuses the removal of a package |
| Remember device numbers | Needs state on the publisher, which a new host lacks, and misses a failed transfer |
| Offset the loss by all added files, as for the prefix | A day's updates elsewhere hide the mount |
| Judge by size, and offset only by moved content and new sibling directories (chosen) | docs/publishing.md has the rule |

A snapshot may be deleted in a later publish than the one that added its successor, so dated names are exempt while a sibling of the series
remains. Exempting every name that differs only in digits would also exempt `disk1` beside `disk2`.

The thresholds are estimates; we had no deletion history of a real mirror. A missing mount under 10 GiB and under a tenth of the prefix still
passes. Retiring a large release needs `--max-delete`.
