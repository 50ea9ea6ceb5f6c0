# Archives as records

## Problem

A generation was a tree of the whole site, and an archive was inferred: from the prefixes of retained publishes, from the prefixes to which
old generations had been narrowed, from a recorded set, and once from a description. About 24 bugs came from that, and the last five
(L58, L60, X48, B80, H65) had fixes that each broke another case.

## Design

- An archive is a record, and a path belongs to the innermost one. Its *content* is its subtree without nested archives.
- A commit starts a *version* of each archive whose content it changed. The tree of generation N is composed from each archive's version at N.
  A version that has expired leaves a marker, so a read is refused instead of answered without that archive.
- A generation is retained while a version lists it. For `max_generations` it is charged to one archive.
- A version's tree is the root that an on-disk catalog can hash, and a marker can stand in the middle of a history, for thinning by age.

## Options

| Question | Option | Result |
|---|---|---|
| What `max_generations` counts | Versions | A job across ten directories counts twice, so in L58's case 98 versions against a limit of 50 cost `/debian` its history |
| | Generations that any archive lists | The largest archive's loss frees nothing while it shares them, so a small one pays: L58 |
| | A limit per archive only | Simple, but a credential with many prefixes has no bound |
| | One charge per generation, and the same number as a cap per archive | Chosen |
| Reading a generation whose nested archive has expired | Leave that archive out | `ls` and `export` would be silently wrong |
| | Refuse, unless `--nested-archives keep` | Chosen. One of B80's cases required the first option, and now restores each of the outer archive's own versions |
| Finding the changed archives | Look up each change's owner | Linear in the changes, while responses wait |
| | Compare the content of each archive under the commit's prefix | Chosen. Unchanged subtrees are shared, so they compare by pointer |
| Directories that only lead to an archive | Belong to the parent | Each new archive would use up a version of the root |
| | Are left out of the parent's content | Chosen |

A wrong guess: that records would fix H65. It is about conflicts, not ownership, so a publish without changes now records the subtrees that it did
compare. Keeping 4 KiB of them for all 16,384 confirmations would add 64 MiB to a snapshot, so only the newest 1,024 keep them.

## Migration

Formats 1 to 6 are a frozen state machine, pinned by a hash of 72,000 random commands that release 0.4.0 computed. Until the log raises the format,
the live state is a view of it, whose versions are converted at their first use. Converting after each command would have made a log's replay
quadratic. `random_histories_compose_the_trees_that_were_committed` checks every readable path of every generation against the committed tree, across the raise.
