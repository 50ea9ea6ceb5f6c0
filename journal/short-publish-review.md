# Review of small publishes, admission and claims

An independent check of [small publishes](publish-latency.md), [admission](publish-admission.md) and [claims](claims.md). It found no lost, stale or repeated commit.
The four bugs were all in who waits for whom: H420, H421, W422 and H423.

| Run on real processes | Result |
|---|---|
| `test_small_publishes_under_faults`, five origins, with and without regions, twice each | 3,471 confirmed, 33 with exit 1, 4 with exit 4. Every exit code matched the site after the loss of a disk |
| 40 publishes while the blob store is frozen | 32 confirmed after the thaw. 8 refused after 10 s, and absent |
| A dead claimant, also with a killed leader | Publishes of one and of two batches, and one of release 0.4.0, committed after 16 to 17 s. `remove` and `takedown` did not wait |
| Content of 0 bytes, 256 KiB ± 1, duplicates, 2,040 files with long names | Served correctly |
| Publishers of both releases during a rolling upgrade from 0.4.0 | 467 of 467 confirmed and served at once |
| H352: 24 clients, a third with slow or multipart downloads, return to a restarted origin | Each reconnected exactly once, and none of 23,103 responses was cut |

## The history checker

It had accepted a missing `Last-Modified` on any path, near any change or fault, once a history had 3,600 changes. The manual allows it only where the dates are an hour ahead, on a path that has just changed.
Now the changes must outnumber the elapsed seconds by 3,600, and a file must be in the plan of a recent change. A fault only prolongs the period of such a change. Listings are still exempt after any change.
No fault run of that length has checked the new rule.

## Not settled

- A publish that waits for a claim ignores `--timeout`, because no request fails.
- An empty claim counts as earlier than the claims after it, so its command passes them. That costs their owners one attempt.
- A small publish that continues in separate requests is admitted again, and can be refused although it is open. It then aborts, so its exit code is right.
- A near origin that is slow only under load could be left and returned to repeatedly. The interval between its trials, up to 16 s, bounds that.
