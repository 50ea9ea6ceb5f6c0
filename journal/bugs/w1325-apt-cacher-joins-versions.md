# W1325: after a cut, apt-cacher-ng joins two versions of an index (a limit)

- **Found by:** an independent test (a model).
- **Symptom:** apt-cacher-ng 3.7.4 held an `InRelease`, the file was replaced, and its download of the new version was cut after 100 kB.
  Later requests got 200 with the start of the new version and the rest of the old one.
- **Cause:** it overwrites its copy in place, and then takes that file's length for what it has of the new version. Its `If-Range` has the new date, so the site sees a valid resumption.
  The result is the same with nginx, but here an edge can cause the cut.
- **Workaround:** `VfileUseRangeOps: 0` in its configuration.
- **Test:** none, because the tests do not install that program.
