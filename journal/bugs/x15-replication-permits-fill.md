# X15: an edge could read an unpublished blob during replication

**Found by** the storage tester (a model).

**Symptom.** An edge that knew a hash got an uploaded file that was never published.

**Cause.** Any pin permits a fill, and every encoder of a blob pinned it. A fill's own pin also permitted the next fill, so an edge could keep
taken-down content on an origin by reading it slowly (X16).

**Fix.** Transfers pin nothing. What they need is protected by its generation, its publication or the pin of a response.

**Cost.** A takedown or an expiry can end an `export` or `backup` of that blob in progress.

**Tests.** `X15`.
