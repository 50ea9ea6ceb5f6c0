# L942: pages saved during a drain stayed in SQLite's log

- **Found by:** a test of the fix of X613 (a model). Release 0.5.0 did not have it.
- **Symptom:** long after a restart in place, one flipped bit in `pages.sqlite-wal` made a sole origin's whole catalog count as damaged at its next start.
- **Cause:** no checkpoint runs while the replaced process drains, and only the next save made one. A quiet site has none. SQLite drops every commit after a damaged frame, so the database was older than the snapshot.
- **Fix:** each process empties the log once no other process reads it, which also covers a crash during the drain.
- **Cost:** one `flock` each second during a drain.
- **Remains:** during the drain, that log is as critical to a start as `log` and `snapshot` are. A checkpoint would change the database under the other process's index.
- **Test:** `L942`, also with a crash.
