# T375: a second review of recent fixes and of changed tests

Made by a model that wrote none of them.

## Fixes

| Subject | Method | Result |
|---|---|---|
| Dates by path | 960 publishes and rollbacks with symlinks and repeated modification times, several a second, half of them an hour ahead. After each, 30 URLs got the dates of their other contents | No wrong 304 or 206, and no date went back. Two seeds are in `test_dates_in_random_histories.py`. One origin; no settings or takedowns |
| L260, W250, W251 | 560 runs of rsync over random writes, modes, hard links, symlinks, renames and exclusions, in four modes. Each list was compared with a full publish | No difference |
| L240 | Five other kinds of damage | [L374](l374-idle-origin-keeps-malformed-store.md) |
| X210 | Credentials in the other URL | [One more message](x210-secret-key-in-endpoint.md) |
| L92 | Reading | [L371](l371-thinning-hides-nested-publish.md) |
| L250, L251, L261, W130 | Reading only | Nothing besides [L370](l370-move-skips-lifted-blob.md) |
| L13, W102, B15 | Reading their arguments | They hold. In L13 and W102 two users send the same input and need opposite results. B15 needs the redesign that its entry describes |

## Tests

| Test | Verdict |
|---|---|
| B38 | As strict: a lost or restarted deadline differs from the reference path's |
| L91's precondition | As strict: the case makes more than 23 generations, and its assertion is unchanged |
| The upgrade from 0.2.0 | Weaker, of necessity: once the pack is erased, a fill no longer shows that it was unreadable. The other cached content must still cause none |
| The burst of dates | It had lost its ten concurrent publishers. They are back, as a test of their own |
| X22 | It had become vacuous, since the snapshot has no pages. It now adds the cached pages |
