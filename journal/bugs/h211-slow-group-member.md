# H211: a slow member delayed its whole region

## Cause

A regional barrier needs every member of the read group, and only a silent member left it.

## Fix

A member that the others find slow leaves a group of three or more. See [slow origins](../slow-origins.md).

## Cost

Two changes of the groups, each of which puts all regions on majority barriers for about two round trips.

## Test

`scripts/test-regressions H211`.
