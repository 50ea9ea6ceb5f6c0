# H17: a log compaction on a full disk stopped all removals

Found by the consensus tester (a model). With room for the snapshot but not for the new log, every later `remove`
failed, although the old log had 4 MiB reserved.

## Cause

The writer closed the log before it created the compacted one, and then retried only that.

## Fix

A compaction is tried once. If it fails, appends continue in the old file until the next one.

## Cost

None.

## Test

`appends_continue_after_a_failed_compaction`, and `consensus/test_log_compaction_blocks_removals_on_full_disk.py`.
