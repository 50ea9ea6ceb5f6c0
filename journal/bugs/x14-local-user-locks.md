# X14: a local user could stop an origin with `flock`

**Found by** the follow-up tester (a model).

**Symptom.** The user `nobody` locked `blobs/00` and `catalog`. Takedowns stopped, and after `restart` no origin could start.

**Cause.** The locks are on directories, a lock needs only read permission, and the modes came from the umask.

**Fix.** An origin's start and `restore` give `blobs` and `catalog` mode 0700. The two locked files beside them get 0600.
A descriptor that another user opened before the upgrade stays usable.

**Cost.** Only the origin's user and root can read those directories.

**Tests.** `X14`.
