# H8: `restart` was accepted and stopped the site

**Found by:** the follow-up, operations and consensus testers (models).

**Symptom:** The site stayed down after a restart while a peer was stopping, could not write, was listed but absent, or was being
upgraded from 0.2.0.

**Cause:** The check counted every peer that passed a read barrier, asked only the members, and took a missing restart
announcement for none.

**Fix:** A peer counts only if it is not draining and completes a write to its log (`/origin/check-voter`). Where a recovery may
follow, every origin that the recovery's own reports name must answer. An origin that cannot announce its restart needs all
others, so that a lost quorum recovers by itself.

**Rejected or left:** A peer of release 0.3.0 cannot report that it drains or cannot write. The survey behind `origins list` also
names removed origins, so it would refuse safe restarts.

**Cost:** One log record and sync at each peer per restart. An upgrade in place from 0.2.0 needs every origin.

**Test:** `scripts/test-regressions H8`. The script of the unwritable voter passed in most runs without the fix, so it now
requires the refusal.

Closed: origins before 0.4.0 [are refused](../supported-releases.md), and only they had what remained.
