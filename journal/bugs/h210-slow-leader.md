# H210: a slow leader stayed the leader

A leader that ran for 30 ms of each 300 ms never missed an election timeout. Every publish waited for it.

## Cause

Raft replaces only a silent leader.

## Fix

The other voters report it, and it hands over. See [slow origins](../slow-origins.md).

## Cost

Eight more probes after each late one.

## Test

`scripts/test-regressions H210`.
