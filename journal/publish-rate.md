# Publishing 20 times a second

## History

At 20 publishes a second, the site-wide limit of 1,000 generations left 50 s of a promised 48 hours. With more archives than that it left none (L92).

| Option | Result |
|---|---|
| Keep everything | 3.5 million versions in 48 hours, at up to 7 kB for each changed file, and every replaced blob |
| Thin within one site-wide limit | 20 busy archives get 50 versions each, and 2,000 archives none |
| A limit for each archive only | 10,000 archives have no useful bound |
| Drop the version that leaves the smallest gap for its age | Each archive keeps other moments, so no generation has the whole site |
| A limit for each archive and 32 times that for the site; keep the versions that were current at multiples of a power of two of milliseconds (chosen) | The multiples nest, so the coarsest archive's moments are whole. With 100 versions for each of 5 archives, gaps stay under a quarter of the age |

Thinning broke an assumption that truncation had hidden: a publisher reads the generation at which it began, and that number belongs to whichever archive
committed last. It was refused once that archive had dropped it. Now a marker stands for every run of expired versions, so any number can be read for an archive that still has its version.

## Dates

Each commit advanced one site-wide date by a second, and an hour ahead of the clock commits queued for one a second. Dates by path do not end that by themselves:
a busy file, and the root's listing, still need 20 dates a second, and HTTP has one.

| Option | Result |
|---|---|
| Let a busy path's date run ahead | 19 days for each day, and a loss of history has no bound for the lost dates |
| Repeat the date, and match no condition | apt, wget and curl compare the date of a 200 themselves |
| Send no date until its second is over by the origin's clock | A fast clock serves a date that the next commit repeats |
| Keep the latest date out of responses until the log releases it; meanwhile changes reuse it (chosen) | One `Option` in the state. No commit waits |

- **The lead is an hour.** A minute was built first, which keeps busy listings near the clock. The fault suite then reported 3,459 responses without `Last-Modified`: it publishes several
  times a second, as a user's burst does. With an hour, a site that 0.4.0 never throttled sees no difference.
- **Indirections stay site-wide.** The proof that a change date is safe needs a symlink to be later than all that it has led to, and each later node to be later than the symlink. So
  symlinks, settings and takedowns take the site's latest date, and later changes follow that. A target such as `a/../b` puts `a`'s date on a path outside `a`, so one such symlink makes every date site-wide.
- **A reused date is no identity.** The comparison behind moved symlinks, the listing's `ETag`, the cache of listing lengths and the takedown version had all used dates as versions.
  `withheld_dates_never_validate_other_content` checks 121 request paths after each step of 300 histories with rollbacks, removals and moved symlinks.
- **Not built: one rule in place of the searches through a URL's history.** Taking the maximum over a file and each changed symlink or rule is safe only with the file's publish time, because two modification times below
  the rule's date would give one date. So it redates every unchanged file behind a moved symlink or a new root, which the manual of 0.4.0 rules out, and mixed clusters would need the searches anyway.
- A client that gets no date uses its own clock. If that is over an hour fast, it can later send a date that matches another version.

Every commit resolved all moved symlinks again. An index from the subtrees that each one's resolution reads now selects those that a change can reach.

## Conflicts

Commands conflicted by prefix, so 20 publishers in one archive ran at the rate of one. Now each commit leaves a *footprint*: what it compared and what it changed, as sets of subtrees that widen to fit 128 KiB.
The commit merges its draft into the current tree, at a cost that follows the change.

| Option | Result |
|---|---|
| Conflict only on writes to the same path | An older scan undoes what a later one has confirmed (L16), and `--delete` misses a new file |
| The publisher checks the later changes and retries | It loses every race at 20 commits a second |
| A Bloom filter of the compared paths | The false positives of thousands of later commits add up |
| Apply the batches again at the commit | Seconds for a large publish, while responses wait |

A draft that is rebuilt from a snapshot sees later holds and former contents. While overlapping drafts died at once that was harmless; now it would make replicas disagree on a `Stage`.
So a batch is first checked against the later commits, and a commit ends the drafts that have changed its paths. `concurrent_commits_equal_their_serial_execution` checks both.

`--if-generation` was checked by prefixes up to the base generation, but by footprints from there to the commit. So a publish at `/` that changed another path failed a conditional
command or not, depending on its timing, and `two_publishers_keep_each_others_paths` saw a command confirmed one generation late. `Change::MarkConditional` keeps the rule of prefixes up to the commit.
Applying it to commands without changes too reopened H84 and B54, so those still conflict only by their compared paths, as in 0.4.0.

Conflicts and repeated commits had been decided from retained generations, which thinning removes. They use a log of 16,384 footprints, and beyond it the last number of each prefix.
Moving the older half of too many prefixes to their parents was wrong: one top-level prefix became `/`, which overlaps everything. Only a crowded directory is merged.

## Regions

One lock held each commit for three wide-area round trips, and its `Prepare` sent every request to the majority. Now a `Prepare` names the commit's paths and any number are open. A regional
barrier passes, and each request checks what its resolution reads against the open paths; only a match takes a majority barrier, in a queue of its own.

`consensus/model/open_changes.rs` finds no stale read with three concurrent changes, or two with an abort and a new layout. It finds one if the request's check, the commit's check of its paths
or the check for an abort is left out, or if a commit shares a round of acknowledgements that began before its `Prepare`. The first model let the reader apply and sample step by step, and took 390 s. Positions only advance,
so the worst read samples at its start and has applied any prefix: 2 s. `open_change_affects_every_request_whose_response_it_alters` checks real resolutions.

That left other paths' p99 at three to seven times its value without publishes. A group's proof waited for whatever the partner had applied, which is a new entry 100 times a second, and an acknowledgement
arrived together with the entry that it named. Now the proof waits only for acknowledged entries, and the leader asks 20 ms after the commit.

By reading, a publish from Asia took 14 round trips to the majority and three log writes. Queries of a generation need no barrier, the first probe's generation is the base, `Begin` and the first batch are one entry,
the check of the logs' space runs during the comparison, and the count of copies runs beside the wait for the other origins.

## Measurements

On one origin, 20 publishers in 20 archives ran at 178 a second after 4,200 publishes (development build), where the rate had fallen to one.

`splitkey-load bench-publish-rate`, 20 publishes a second, one run each on a shared machine. [The round trips](publish-latency.md), [admission](publish-admission.md) and [claims](claims.md) came later.

| Build | Load average | Publish p99 | Other paths' p99, to that without publishes |
|---|---|---|---|
| Open changes and fewer round trips, 20 archives | 150, 180 | 2.58 s, 2.41 s | 7.3, 3.1 |
| Also the acknowledged index, the 20 ms and the joined count, 1 archive | 35 | 1.95 s | 1.41 |

The loads differ too much to credit the second row to its changes. Two runs at load averages of 275 and 360 collapsed. In the worse one most publishes failed and requests got 503, with no stale response:
the benchmark starts publishes on time however many are running, and nothing limits those that an origin admits. Where edges closed idle connections, p99 rose to tens of seconds. The guess is that those
clients reconnected to another region, where one connection cannot carry 31 requests a second. That became [H352](bugs/h352-connections-stay-distant.md).
