# Large publishes and unrelated requests

## Problem

A read barrier needed every committed entry, so two costs of a large publish reached every request:

- **Transfer** ([H621](bugs/h621-large-publish-stalls-distant-region.md)). A million changes are about 100 MB of `Stage` entries. The near majority commits them at the speed of its own network, and a distant origin falls behind.
- **Application** ([H631](bugs/h631-large-commit-stalls-requests.md)). The commit merges each change of an existing directory, about a second for a million.

## Options

None was built but the chosen ones, and those were measured only together.

| Option | Verdict |
|---|---|
| Merge outside the state machine, and adopt the result | Any other commit in that second spoils it, and every origin would have to start before the commit's time is known |
| A faster merge | Still linear, and format 7 fixes its result |
| Answer from the state before the commit, with its paths as an open change (chosen) | Regions already have that check in each request. It needs no message and no replicated state |
| Send the changed paths with the acknowledgement | The partner would need them in a barrier's reply of 128 bytes, and those paths would get 503 until the backlog had arrived |
| Acknowledge a `Prepare` only after applying it | The partner has its own connection and may lag further. It does nothing for an origin without a group |
| The leader waits for the members' logs (chosen) | It only delays, so no proof depends on it, and it also protects members of release 0.5.0 |
| Only wait before the commit, without a window | A small publish would wait for the whole 100 MB, and the log is purged at 32 MiB |
| A barrier passes the entries that change no response (chosen) | Without a group, even a backlog of 2 MiB would delay every request |

## Design

`ResponseEffect` classifies each entry when it is appended, from its command alone. Whatever it does not list is site-wide, and nothing passes that.

- **Lookahead.** If committed entries stay unapplied for 5 ms, the relay's barriers count them as applied and return the earlier state, with their paths as open changes. A commit's paths are its draft's, or its
  publication's prefix while a batch is pending too. Without the 5 ms, a request for the paths of a small commit would often need a second barrier.
- **Affected requests** take a barrier for the whole log, as with regions. It starts again instead of timing out while only the local application is missing. The first version extended its deadline; a
  review (a model) noted that a response could then start from a proof of any age. An origin that applies nothing for 10 s, or lacks a page, has no lookahead, so that edges leave it.
- **Neutral entries.** The leader's reply says how many entries at the end of its committed log change no response. The count takes the reply's zero padding, so release 0.5.0 sends 0 and ignores it.
  That proof also renews a lease, because an eviction's `Prepare` is not neutral.
- **Flow control.** A command over 32 KiB waits until each member lacks at most 2 MiB, and a change of responses until each lacks at most 32 KiB. A large batch waits up to a second for the changes
  in progress, or it would refill the window ahead of their commits. Progress is read from the member's log in memory, so a full disk delays no publish.
  A site-wide change waits at most 3 s ([H1460](bugs/h1460-slow-link-delays-takedown.md)), and any other wait 10 s ([H1461](bugs/h1461-slow-link-delays-small-publishes.md)).
- **The acknowledgement** waits up to half a request timeout until the member and its partners have applied the `Prepare`. It had waited a quarter, and for the member alone, which is less than one retransmission.

## Measurements

`scripts/test-regressions --manual H621 H631 H1240 -rP`, with optimized builds on 32 cores at load averages of 70 to 150. Three origins are near, and two are 180 ms away with 0.5% loss. A million paths are published and then
replaced, while clients request an unrelated file at both sides. Each value is one run.

| Build | Small publishes beside it | The two publishes, s | Distant p99, ms | Distant maximum, ms | Near maximum, ms | Refused |
|---|---|---|---|---|---|---|
| Before | No | 26, 41 | 3,253 | 3,270 | 77 | 19 of 1,603 |
| First version | No | 44, 49 | 11 | 38 | 34 | 0 |
| With the longer acknowledgement | No | 47, 65 | 17 | 47 | 137 | 0 |
| Final | No | 49, 51 | 12 | 52 | 116 | 0 of 5,755 |
| First version | Yes | 80, 111 | 14 | 388 | 64 | 0 |
| With the longer acknowledgement, 3 runs | Yes | 83 to 94, 113 to 130 | 11 to 17 | 2,897; 3,092; 89 | 71 to 166 | 0 |
| Final, 2 runs | Yes | 89, 99 | 13 to 15 | 100; 619 | 53 to 101 | 0 of 20,078 |

The small publishes took a median of 0.5 s and at most 8.8 s, against 0.3 s alone. No read of their file was stale; at the distant side the slowest took 2 s in the final build.

The waits of 3 s were our own mistake. The leader gave up on a member whose log had not grown for 5 s, but the log grows by whole entries of 400 kB, and the logs showed no failed connection. Only the limit on the whole wait
remains. What is left is [H1240](bugs/h1240-late-prepare-delays-region.md).

| Case, one run each | Before | After |
|---|---|---|
| 60,000 paths, no regions, the distant origin | 4 of 12 requests refused | None; median 189 ms, maximum 446 ms |
| H631, 600,000 symlinks on three local origins: the longest wait | 1.51 s, and 503 | 0.07 s |
| H631, a million files replaced and then set to expire | 1.5 s | 0.05 s |

The price is the large publish's time: 1.2 to 1.9 times as long on this link, because it now ends only when the distant region has it. A window of 2 MiB allows at most 11 MB/s at 180 ms.
