# Journal

One file per design decision: the problem, every option with its numbers, the failures and the wrong guesses.
An entry describes the code of its time; the [manual](../README.md#documentation) describes today's.

[bugs/](bugs) has one file per bug, named after its ID. The letters are L (lost data), W (wrong answers), X (security
holes and crashes), H (hangs, outages and cut downloads), B (other broken promises), U (suspected from reading or
seen once) and T (faults of the tests).

## Data path

- [The origin's TLS library: OpenSSL, BoringSSL and AWS-LC](tls-library.md)
- [SIMD kernels for HMAC and CBC](simd-kernels.md)
- [Connection states](connection-states.md)
- [Thread-per-core against work stealing at the origin](origin-threading.md)
- [Small requests and mixed traffic at the origin](small-requests.md)
- [An origin below saturation](light-load.md)
- [The cost of a handshake and a request at the origin](request-path.md)
- [Cheaper primitives for the handshake](handshake-kernels.md)
- [The origin's fixed costs](fixed-costs.md)
- [Wake-ups, and the cost of each](wake-ups.md)
- [Quiet origins](quiet-origins.md)
- [The cost of a request on daily traffic](daily-requests.md)
- [Pipelines that do not drain](pipelines.md)
- [Tag scheduler](tag-scheduler.md)
- [The origin's cost per byte on daily traffic](tagging-cost.md)
- [Tags that are never delivered](tag-waste.md)
- [Tagging content that is not in memory](verified-loading.md)
- [The verified stream and the blob store](verified-stream.md)
- [Sending a small blob with its tags](push.md)
- [Digest mode](digest-mode.md)
- [A proxy that a build farm shares, and its pipelines](shared-proxy.md)

## Edges and fill

- [Threads, system calls and content access at the edge](edge-threading-and-io.md)
- [Socket writes at the edge](edge-socket-writes.md)
- [The edge on real traffic](edge-efficiency.md)
- [The edge on daily traffic](edge-concentration.md)
- [Reading clients on the origins' schedule](read-schedule.md)
- [The edge cache](edge-cache.md)
- [Edges that another company runs: tokens, weights, several disks and containers](partner-edges.md)
- [Peer fill](peer-fill.md)
- [Fill that knows distance](fill-placement.md)
- [The edge's cold path: one scheduler, packs for everything, holders](fill-scheduler.md)
- [Fill as frames, and one copy in memory](fill-transport.md)
- [One fill thread, and chunks that are not copied](fill-threads.md)
- [Hedging as a state machine, and fill units](hedging.md)
- [Origins name the holder of every segment](segment-holders.md)
- [Stalls in a cold fill, and after an edge's death](cold-fill-stalls.md)

## Overload and failures

- [Admission control](admission.md)
- [Clients that edges cannot serve: a fair passthrough budget, overflow and plain HTTP](passthrough-fairness.md)
- [Goodput under overload](overload.md)
- [Three times the capacity, and outages under load](overload-limits.md)
- [Charging what a request costs](resource-limits.md)
- [Shared pools, and whom each charges](shared-pools.md)
- [Moving downloads, and balancing origins by committed demand](balancing.md)
- [Which origin takes a connection](origin-choice.md)
- [Concentrating light load on few origins](concentration.md)
- [The p99 of cold pipelines](cold-bursts.md)
- [How an edge finds and leaves a slow origin](origin-outliers.md)
- [Deadlines for an origin's disk reads](disk-deadlines.md)
- [A thousand edges without a full mesh](fleet-size.md)
- [One silent poll for all tables](table-versions.md)
- [Heartbeats that wake no origin](batched-calls.md)
- [Idle links and probes of distance](idle-links.md)
- [How an edge notices a failed origin](origin-failover.md)
- [Riding out link outages](outages.md)
- [The peak misses, repeated on one machine](peak-misses.md)
- [Any origin can tag a long response](takeover.md)
- [Takeover of kept-alive and pipelined connections](pipeline-takeover.md)
- [One link or several](links-under-loss.md)
- [Restart in place](restart-in-place.md)
- [Restarting and reloading without losing downloads](rolling-restart.md)

## Consensus

- [Read barrier](read-barrier.md)
- [Regional barriers](regional-barriers.md)
- [Large publishes and unrelated requests](large-publishes.md)
- [Leader failover and large catalogs](leader-failover.md)
- [Slow origins](slow-origins.md)
- [Rejoin and recovery](rejoin-and-recovery.md)
- [Cluster identity](cluster-identity.md)
- [Delayed administrative requests](request-order.md)
- [Extending the replicated state during a rolling upgrade](catalog-format.md)

## Catalog, storage and publishing

- [The catalog's tree](catalog-tree.md)
- [The catalog on disk](catalog-on-disk.md)
- [The index of retained blobs](blob-index.md)
- [Publishes by prefix, takedowns and failed publishes](several-archives.md)
- [Keeping one archive from harming another](archive-isolation.md)
- [Archives as records](archives.md)
- [Publishing 20 times a second](publish-rate.md)
- [The round trips of a small publish](publish-latency.md)
- [The CPU time of a small publish](publish-cost.md)
- [Admission of publishes](publish-admission.md)
- [Claims for commands that keep losing](claims.md)
- [Durations on a counter of elapsed time](elapsed-time.md)
- [A mount that disappears](deletion-guard.md)
- [Speed of publishing](publish-speed.md)
- [Change lists, and a scan that forgets](change-lists.md)
- [Replication and garbage collection of blobs](blob-lifecycle.md)
- [Counting copies instead of reading reports of losses](copy-counting.md)
- [Reading content that is not on the origin's disk](remote-reads.md)
- [Blobs in a bucket](bucket.md)
- [The origins' cache of the bucket](bucket-cache.md)
- [Maintenance loops, and what one failed item does](maintenance-loops.md)
- [Keeping the last good copy](last-good-copy.md)
- [Packs for small blobs at the origin](origin-packs.md)
- [Backup and restore](backup.md)

## HTTP and clients

- [Serving the same site as nginx](site-settings.md)
- [Listings of huge directories](listings.md)
- [Keeping resumed downloads to one version](resume-guard.md)
- [Clients that accept a truncated body](truncation.md)
- [Recognizing a client once](client-capabilities.md)
- [Source modification times as validators](source-dates.md)
- [Dates and history per request path](request-path-history.md)
- [A URL's content changes without a publish](url-history.md)

## Fleet and operations

- [Rolling upgrades start from 0.4.0](supported-releases.md)
- [Transport between nodes](node-transport.md)
- [Identity comes from enrolment](identity.md)
- [Enrolling, renewing and revoking nodes](credential-lifecycle.md)
- [Fleet membership](membership.md)
- [Steering](steering.md)
- [Leaving a slow edge](slow-edges.md)
- [Finding an edge that cuts downloads](edge-evidence.md)
- [A status that says whether clients can download](status-verdict.md)
- [Where a request's time went; free space and the age of archives](trace.md)
- [Who takes what: the finished log and the statistics](traffic-statistics.md)
- [Blocks, rules, rates and quotas](client-controls.md)

## Tests and reviews

- [Fault suite and history checker](fault-suite.md)
- [Drawing membership changes, old backups and rolling restarts](membership-faults.md)
- [Testing against a faulty edge](faulty-edge-and-simulation.md)
- [Defects that the records had admitted](admitted-defects.md)
- [Testing the deployment page](deployment-test.md)
- [CI's time, and the regression tests under pytest](ci-time.md)
- [Tests went on before SIGSTOP had taken effect](test-pause-race.md)
- [Review of descriptors, the upgrade from 0.2.0 and the changed tests](descriptor-review.md)
- [Review of open descriptors, sealed links and the handshake's primitives](keys-review.md)
- [Review of task queues, large fleets and the drain of slow edges](fleet-review.md)
- [Review of small publishes, admission and claims](short-publish-review.md)
- [Review of 0.5.0 against its libraries' documentation](library-review-0.5.0.md)
- [Independent check of release 0.2.0](independent-check-0.2.0.md)
- [Independent checks of release 0.3.0](independent-check.md)
- [Independent check of the fixes after release 0.3.0](independent-check-after-0.3.0.md)
- [Independent check of release 0.5.0](independent-check-0.5.0.md)
- [The fixes of release 0.4.0, and what they cost](release-0.4.0-fixes.md)

## Benchmarks

- [Benchmark method](benchmark-method.md)
- [Baseline](baseline.md)
- [Emulating a wide-area network on one machine](wide-area-benchmark.md)
- [Growth curves on one machine](growth.md)
- [Scale test](scale-test.md)
- [Where the time goes](where-the-time-goes.md)
- [Release day at its real rate](release-day.md)
- [One saturated worker: the figures of commit 0bbc685](one-worker-figures.md)
- [Figures of release 0.2.0](release-0.2.0-figures.md)
- [Earlier and repeated figures](performance-history.md)
- [Benchmarks of release 0.5.1](release-0.5.1-benchmarks.md)
