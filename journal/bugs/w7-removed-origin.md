# W7: edges kept relaying to a removed origin

**Found by:** the operations tester (a model).

**Symptom:** After `origins remove`, a rehearsal of `restore` on that machine served its old content to a third of the clients.
Its revocations of the real origins were obeyed too.

**Cause:** An edge kept the origins of its configuration for its whole run, whatever the cluster announced. So did a DNS server,
until a reload.

**Fix:** Both poll every origin for the members, which it states only after a read barrier. They drop an origin that a cluster with half of the known origins omits, and retire its links at once. Only a remaining
origin can bring it back.

**Rejected or left:** A cluster identity was rejected: a rehearsal and a real restore are the same command, and edges must follow
the latter. Trusting only the origin that supplies the fleet's membership would let the rehearsal displace the site. The knowledge
is not stored: an edge that starts with the removed origin still in its configuration, against the manual, uses it until a member
answers.

**Cost:** One more long poll per edge and origin, with a barrier every 6 s. It takes effect once an origin runs this release. If a
site is restored only on origins that were removed earlier, edges and DNS servers need a restart.

**Test:** `scripts/test-regressions W7`, whose scripts fail on 0.3.0. The rule's unit tests are in
crates/link/src/origin_membership.rs.

**A first version was wrong.** It also dropped any origin that the reporter had listed before. The credentials tester (a model)
showed that an edge which was cut off during the removal then believed the rehearsal, and dropped the site for good. Without that
rule, an edge kept origins if more than half went at once, and with two origins followed a rehearsal that it heard first.

**Reports now name their history:** the site's first nonce and the date of its latest loss. One that continues the accepted history
removes any number of origins. An origin that the first report of a new history displaces is still polled. It returns if it continues
the earlier history and has removed the displacer. [A broader rule](w36-removed-origin-returns.md) was wrong.

**A poll returns when the history changes.** It used to wait up to 6 s unless the members changed. An edge that was cut off that soon after
the first commit in catalog format 4 knew no history, so the site never displaced the rehearsal. A developer (a model) saw two cases fail under
load, and `--upgrade` reproduces it. The cost is one hash of the members for each open poll at each commit.

**What cannot be fixed.** To an edge that missed the removal, a rehearsal on half of the origins is a real restore, until it hears the
site again. An edge that starts with such a rehearsal in its configuration follows the cluster that answers first.

**Closed by the [cluster identity](../cluster-identity.md).** The rules above are deleted. The operator now states which restore is a rehearsal, and a rehearsal refuses every edge, also one that starts beside it.
