# Publishes by prefix, takedowns and failed publishes

## Conflicts

A publication was a private copy of the whole site, and its commit a pointer swap, so any other commit ended it. A
400,000-path publish exited with 3 while another prefix was published every 0.2 s.

| Option | Result |
|---|---|
| Replay the batches at commit | Simple, but responses wait for the whole replay |
| Apply every other commit to each open draft | The draft's dates fall behind dates already served through symlinks between archives |
| A shared mutable date cell in each new node | Constant time, but makes a persistent state mutable and adds a pointer to every lookup |
| Graft the draft's subtree, and rewrite the date of its new nodes if another commit came between | Chosen |

The records of former content are keyed by hash, so they cannot be grafted. They are merged from the side with fewer
insertions. The rewrite takes 17 ms for 400,000 files and 89 ms for 2 million. A draft depends only on what is below its prefix, so a snapshot can rebuild it on the current site.

## Rollback

Defaulting to the prefix of the named generation would silently change what existing scripts restore, and that
generation often belongs to another archive. A rollback that would revert several archives is refused instead.

Keeping each archive's last generations beyond `max_generations` was rejected: a generation pins the blobs of the whole
site, so one quiet archive would keep months of the busy ones.

## Quotas

A credential for one prefix could stage until the origins ran out of memory, and could expire every other archive's history
with 1,000 empty publishes.

| Option | Result |
|---|---|
| Check in the origin's request handler | Concurrent requests to several origins all pass the same check, and each batch needs a read barrier |
| Constants in the state machine | Exact, but no operator could fit them to an origin's memory |
| The proposer puts its configured limits in `BeginScoped`, and the state machine applies them | Chosen. Logs of 0.1.0 have no such command, so they replay unchanged |
| Expire the busiest author's generations first | Not built: a publisher learns its commit's outcome from a history without gaps |
| Refuse only once the history is full | Not built: by then the next honest publish expires the oldest generation |

Counting changes was not enough. One change creates up to 255 parents, and one removal records every file below it. The count
is an estimate of memory: a change in a large existing tree also copies up to 7 kB of shared nodes, which it ignores.

The generation quota had a bypass. One publish can give each path its own expiry second, and the leader then makes a generation
every second under its own name. Removals are therefore paced once they fill a fifth of the history. With the defaults, one
credential can cause 600 + 200 + 48 of the 1,000 generations.

Not bounded: what a credential commits. It can grow its archive by the staging quota with each of its generations.

## Takedowns

Removing the paths needs a scan of the tree and conflicts with every publish, and a busy site would starve it. The
catalog keeps a set of blobs instead, which resolution consults. A takedown names no path, so it conflicts with nothing. It is still a
generation, which gives it the same freshness as a publish. Edges poll the list, because a push would miss those that are off.

## Failed publishes

A rejected publish stayed open for 24 h with its batches and its draft: 24 of 200,000 paths left 1.6 GiB in each origin. The
state machine now aborts it with the rejection, so that a killed publisher changes nothing. A silent publisher's draft is dropped after 2 minutes,
and each archive keeps the reservations of one such publish.

Those 24 publishes now grow an origin by at most 211 MiB at the peak, in a development build.

A check of free space before the upload is not enough, since origins differ and publishes are concurrent. Each write of a blob
checks a reserve, and a failed check releases the abandoned uploads and starts an audit.
