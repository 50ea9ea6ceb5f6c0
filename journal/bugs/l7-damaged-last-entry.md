# L7: damage to the last confirmed entry counted as a torn write

Found by the follow-up tester (a model). After a power loss and one flipped bit in the last entry, a sole origin served
the replaced file.

## Cause

The log's header holds the length that is known to be durable. It was written after each sync, but not synced itself.

## Fix

The header is synced before an entry is acknowledged. One sync for both would make a real torn write look like damage,
and stop a sole origin after a plain power loss.

## Cost

Two `fdatasync` calls for each batch of entries instead of one. The file format is unchanged.

## Test

The case in `scripts/test-regressions L7`.
