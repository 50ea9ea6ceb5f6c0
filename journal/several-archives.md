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
