# Independent check of release 0.2.0

A model that had written none of the release's code listed the manual's guarantees, read the riskiest changes,
wrote scenarios for what random faults would miss, and recorded histories on separate machines.

## What it found

1. **A stale 304 for a directory.** With `index = false`, a listing replaces `index.html` at the same URL, and no publish
   advances its date. Both can have the time of one publish, so `If-Modified-Since` with the page's date validated the listing.
   The opposite direction was handled. A listing that hides an index file is now validated only by its `ETag`. Found by reading.
2. **A confirmed publish whose file was not stored.** After `takedown --lift`, a publish uploaded the unchanged file only if a
   round of repair had already failed to fetch it. `takedown --lift HASH && publish` could lose that race, and lost it when
   one origin was paused. The publish exited 0 and the path answered 503 until the next one. An origin now also reports every
   lifted blob that its audits may have deleted. Two of the first four runs of `splitkey-faults trees` found it, after 244 and 393 steps.

Both have tests in `tests/tests/faults/directed.rs`, and both were reproduced on the build before the fix.

Seen and left, because no client gets a wrong answer:

- A process that has been replaced in place keeps the revocation list that it had. An edge that is revoked afterwards still gets
  tags for the responses in progress, until `drain_timeout`. It can start none.
- A response's pin outlasts its last byte by up to about a second. A takedown in that time leaves one copy until the next audit.
- An origin of 0.1.0 that starts from a format 1 backup stays out of a format 2 cluster, but a full restart makes it a voter. It
  stores entries that it cannot apply, and serves nothing.
- During an upgrade, `revoke --role publisher` fails on an old origin with "invalid name", which does not name the cause.

## Read without a finding

| Change | Question | Why it holds |
|---|---|---|
| Restart in place | Does the only voter's old process still pass barriers? The shortcut precedes the check for a closed barrier | `Node::close` first sets a node ID that no membership has. This was reported as a bug, wrongly, before that line was read. No test with real processes covered it; one does now |
| Restart in place | Can either process delete a blob that the other needs? | A shared file lock stops both, and the old one's audit needs a barrier |
| Regional barriers | Can a command change a response without a `Prepare`? | The state machine skips it. Five commands were tried against a paused region |
| Overlapping barriers | Can a request use a barrier that began before it was read? | Each barrier has the input offset that it covers, and a batch of a later epoch is refused |
| Tag reserve | Can an optional sweep tag a sequence number again? | It moves numbers out of the same `Reservation`, whose code changed only in names |
| Loading from the page cache | Is a byte used before it is verified? | It is copied, then verified in the copy. The fault suite's tmpfs never takes this path, so a directed test does |
| Upgrade gate | What do old programs do around it? | Tried with the released binary: a downgrade before format 2 works, and one after it is refused. The old publisher's `publish` and `rollback` keep a takedown. An old origin refuses a publisher credential with prefixes, and does not take it for an administrator's |

## Random trees

Dates behind symlinks are the most intricate new code, and its own property test runs on the state machine alone. The new check goes
through the publisher and HTTP, and takes the expected content from the kernel. Two names per directory and five contents make
most changes collide: a step changes about three URLs. It found no wrong date, also across an upgrade from 0.1.0.

Its limit: two concurrent publishes are observed only after both. It does not require a date to stay when the content does.

## On separate machines

Three sites shared eight origin machines and four edge machines, on different ports, so one schedule of faults hit a site with 8 origins,
one with 8 in regions and one with 3. Each had its own recorder, outside every partition: its clients kept reaching a region that was cut off,
which is where a stale answer would come from. A fourth site, on its own machines, was created and filled by the released binary and then upgraded.
Nodes had default settings, apart from smaller caches, a `drain_timeout` of 5 s, 30 s of retention and audits every 10 s.

The site with regions answered 1.9 times as many of the same clients' requests as the one without, and confirmed three quarters as many writes.

The schedule was fixed and ran once. Before it, a build of `2db0704` passed 210 faults on one machine (885,909 responses), and one of `7e5bac8`
passed 20 faults in a cluster mixed with 0.1.0.

Not covered on separate machines: CA rotation, revocation, takedowns, the tag reserve and `consensus.read_group_lease`. Their tests run on one machine.

## Tests whose expectation changed

Every removed or changed line in a test since 0.1.0 was read, and every removed test matched with its successor. None needed restoring.

| Test | Change | Verdict |
|---|---|---|
| `operator_recovers_without_a_lost_voter`, `learners_replace_removed_and_lost_voters` | Expect a refusal where they expected recovery past a silent origin | Follows the documented rule. They check the message, and the second still checks the data after `recover` |
| `origins_that_return_after_a_forced_recovery_discard_dropped_entries` | Replaced by `divergence` | Documented: such an origin keeps its data |
| `replaced_file_is_never_served_in_part` | Allows `bytes 0-0` | Documented. A client that holds that byte resumes with `bytes=1-`, which is refused |
| `splitkey_proxy_rejects_every_fault` | urllib instead of curl | Stricter: urllib ignores a short body |
| Checker, `Cache-Control` | Requires `max-age=0` | As strict. The old value passes only in histories with an old node |
| Checker, dates | A restored path must keep its date | As strict: it required a later one. Either passes with an old node, and a change of content always needs a later date |
| Simulation without failures | `silence_timeout` is 10 s | Justified: overlapping pauses now close connections, as documented. `pauses_of_one_second_close_no_connection` covers the default |
| Scheduler lookahead bounds | Grow by the outage reserve | Documented, and the old bound is still asserted without a reserve |
| `fill_that_starts_at_any_chunk_caches_the_whole_segment` | Compares the first piece, not the suffix | Justified: a short range now fills only an excerpt. The whole file is still compared |
| `segment_file_of_format_version_1_is_served` | Writes the file before the cache opens | Justified: misses come from an index, and that is the order of an upgrade |
| Admission unit tests | Rewritten with the controller | Each property has a successor. `origin admission` is stricter: it needs admitted handshakes, and counts bytes on the wire |

## Mistakes in the check

- The first handover fault kept its partition until the old process exited. That process waits until its successor is ready, so the run hung.
- The first takedown test downloaded the file, whose pin then delayed the deletion.
