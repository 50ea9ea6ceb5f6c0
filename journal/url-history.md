# A URL's content changes without a publish

## Problem

Dates and the resume guard belonged to catalog paths. With real clients on 0.2.0 (`tests/tests/migration/url_changes.rs`):

- After a redirect moved from `/release-1` to `/release-2`, `curl -L -C -` and `wget -c` joined both releases. Neither target had ever changed.
- After a change of root, `Last-Modified` could go backwards. The guess had been that a date which "validates nothing" is
  safe, since the answer is 200. But `curl -z` and `wget -N` compare the date of a 200 themselves, and keep their file.
- The same happened when an `index.html` with an old date replaced a listing.

## What to remember

| Option | Result |
|---|---|
| One date for the last change of the settings, applied to all files | Every downstream mirror would transfer everything after a new header. It is used for directories only |
| The last N versions of the text | A request costs N evaluations. A nightly redirect overflows any N, and then every URL counts as changed |
| **Each root, redirect and encoding rule, with the date at which it was last added or removed** | Chosen. A request looks up its path's prefixes, and only URLs that a rule has matched are affected |

As with symlinks, all former rules count as simultaneous, which errs only toward "changed". A URL is changed if a former
destination has held other content. It then gets the later of its rules' date and its file's publish time. The settings take their
date from the same sequence as publishes, so it exceeds all dates served before. After 32 destinations the search stops and the URL counts as changed.

One case is easy to miss. A URL goes from A to B by a root, and back to A by a publish with an old modification time. No former
destination has held anything but A, yet the date would go backwards. So the current path's history counts too, once a former destination has held anything.

Another was found by a seeded test that starts from an empty site. `/f` redirects to `/b/f`, whose date another alias has advanced. A root then gives `/f` the same file
directly, with its modification time, and the next content's date preceded the one that the redirect had passed on. So replaced content gets the time of its publish
if the URL, or an alias of it, has redirected to another URL of the same file that inherits a date.

A path that the rules have hidden since before its first content [does not count](bugs/b72-shadowed-path.md).

## Redirects

The client repeats its conditions at the target, which does not know where the client came from.

| Option | Result |
|---|---|
| Raise the target's own dates | Mirrors of `/release-2` would transfer it again, and its ranges would be guarded for everyone |
| Answer 412 to date conditions at the redirect | `wget -N` would fail for ever |
| Serve the file at the redirect's URL | Breaks relative links |
| Always add the date to the target's query | `wget --trust-server-names` and scripts that read the final URL would name files after it |
| **Add it for clients that compare dates** | Chosen in 0.3.0, and [wrong](bugs/w5-moved-redirect.md). A client that first came without it transfers the file once more |

The resume guard needs no parameter: the redirect answers 412 itself. It also checks `?version=`, which it used to drop.

## Limits

Another server evaluates `If-Modified-Since` by its own dates. Redirects that were removed before catalog format 3 left no record.

## Verification

A seeded test applies 150 sequences of settings and publishes. Whenever a URL's content differs from an earlier response's, none of that
response's validators may match, a bare range must get 412, and the date must have increased.

## Cost

CPU time of three origins per request, for 5,000 sequential requests from curl (development profile, a busy machine, one run each): 260 µs without
settings, 238 with 1,000 patterns, 268 with 19,000 moved redirects, and 118 for a redirect that had moved 365 times. The differences are
noise. The largest of those files took 0.7 s to apply.

## Not built: one rule in place of the search

The proposal: a URL's date is the maximum over its file and each changed symlink or rule on the way, and the resume guard applies if any of them replaced something.
Each form of it breaks a promise of the manual.

| Form | Sequence | Result |
|---|---|---|
| The maximum of the file's `Last-Modified` and the rule's date | A root moves at time 100. The file behind it is then replaced, with modification times 50 and 60, as rsync preserves them | Both versions have date 100, so a date validates other content |
| The maximum of the file's publish time and the rule's date | `stable` moves from one suite to the next, and most files behind it are equal | Safe, but every one gets a new date and the resume guard. The manual promises that the same content keeps its date, and each downstream mirror would fetch the whole suite again |
| Either, over the rules *on the way* | A redirect from `/a` to `/b` moves to `/c`, whose file is older. The client repeats its date at `/c` | No rule is on the way to `/c`, so `curl -z` and `wget -N` keep the old file. [W5](bugs/w5-moved-redirect.md) needs the search through the aliases of `/c` |
| Either | A redirect or root is removed | Nothing is on the way any more, yet the URL's content has changed. The former rules must be kept and looked up, which is the search |

Only the second form is safe, and only with the last two searches added back. It would delete the comparison behind moved symlinks (`symlink_dates.rs`), at the price of a released promise,
and a cluster with origins of 0.4.0 must still give the same dates. The search costs a publish nothing measurable since [an index selects the symlinks](publish-rate.md#dates) that a change can reach.
So it stays.

What was missing is a check of "a date never validates other content" at high rates. The history checker refused every response without `Last-Modified`, so no history with
withheld dates could pass. It now allows one only after 3,600 changes, and within 10 s of a change or during a fault. A date condition that such a response matches
still counts as its date, and so fails if other content has had that date.
