# The fixes of release 0.4.0, and what they cost

The IDs name files in [bugs/](bugs).

## Costs

- CPU time per byte is up to 15% higher, and the p99 of pipelined sessions of rare files up to twice as long; see
  [performance](#against-release-030).
- `backup` and `restore` sync every file that they copy.
- Each batch of catalog log entries takes two `fdatasync` calls instead of one.
- After all origins have stopped, the cluster resumes up to 1 s later. `splitkey restart` is not affected.
- The catalog's log reserves the snapshot's size in addition to 4 MiB, and a command over 16 KiB takes one more round trip.
- While an origin is silent and no other has some file, a restarted or added origin votes and serves, but `/ready` is 503.
- A start, an audit and `origins remove` check the size of each unpacked blob.
- A takedown can cut an `export` of that file, or a download whose origin process was replaced and has exited. Content that was being read at a
  `restart` stays until the replaced process exits.
- A publish takes two more round trips to a majority of the origins, to check their logs' space. (H44)
- After a sole origin's reboot, or a clock correction on a majority of origins, expiry is late by the downtime or the step. (L21)
- With several origins, `restart` takes 0.5 to 15 s longer, and an edge that reaches no other origin is not ready meanwhile. A sole origin's requests
  wait for its successor. (H1, H77)
- A publish asks every responsive origin for lost files, which takes a round trip, or up to 3 s if one is silent or hangs. Each publish and each
  uploaded pack also takes one more read barrier. (L38, L39, L52, L55)
- After an upgrade in place, an idle `splitkey hold-lock` process runs until the 0.3.0 origin process exits. (L35)
- `status` and `doctor` take 12 s if no name server answers for one origin. (B39)
- A light client's new files of up to 4 MiB can wait over 8 s during a flood instead of getting 503. (B5)
- A takedown of over 256 files makes each edge fetch the whole list. (X35)
- Reads of damaged copies take up to 128 MiB of an origin's memory. (H74)
- After SIGTERM, an origin runs until the slowest download that cannot move has ended, even if the edge has the file. (H13)
- Relay links use BBR, which can double the 99th percentile of the wait on a busy link without loss. (H25)
- While fill saturates the uplink, new connections are refused from 62% of the cap in other traffic, not 94%. (X13)
- While an edge refills lost content at the uplink cap, a file that was not served in the last 2 s can get 503 although the edge has it. (H4)
- With HMAC-SHA256, a download's outage reserve is complete after 6 s instead of 4 s and covers at most 20 times the bytes read. An edge holds up to 1
  MiB more for each link. (B2)
- After simultaneous requests for a new small file, most of the next 2,000 cold small files take one more round trip. (B1)
- A paused peer is avoided after about 9 s instead of 2. (B11)
- Edges poll every origin for takedowns, and DNS servers every origin for the fleet. The first takedown erases the packs that 0.2.0 wrote on edges.
  (X17, H23)
- An idle origin syncs one byte every 5 s, and each of its workers runs a read barrier every 2 s. (H12, B8)
- SIGKILL loses the log messages that a node has not yet written. (H11)
- A crash or SIGINT adds an allowance to each linked edge's counter for invoices: 4 to 8 s of its peak rate, and at least 256 MiB. (B18)
- The resume guard answers wget2 with 404 instead of 412, and its `HEAD` of a guarded URL has no length. (W55, H106)
- A wget that gets chunks takes a connection per request, and its 200 has `Content-Range`. (W54, W56, W57)
- An edge may poll for members and revocations 50 times a second instead of 10. (X35)
- With `minimum_retention` under 3 minutes, a manifest waits up to 7 s for its lease to be saved. (U8)
- A file that no origin has gets 503, even if edges have it. (H96)
- During an upgrade from 0.2.0, listings have no `Last-Modified`. (B15)
- `proxy` requests a pipelined response again once it has waited 30 s unread. (H109)
- apt through `proxy` takes about four times as long, because each pipelined response takes a round trip. (W16, H131)
- When a link slows down, `proxy` downloads its read-ahead again, which took apt up to 16% longer. (H119)
- `get` and `proxy` buffer up to 128 MiB for each stalled reader, and 256 MiB in all. (H110, H111)
- `wget -c` with a local copy gets 412 at a file's URL that has become a redirect or a directory. (W68, W71)
- wget gets no 304 for HTML and CSS, and their 416 has no message. (W75, W79)
- An inner archive's generations keep the outer archive's files while they are among its newest. (L59)
- With 200 archives at `max_generations`, origins took 38% more CPU time in one run. (L58)
- After a change of region, an edge's bytes count in both regions for 5 minutes. (B75)

## Fixed: lost data

- After `restart`, the replaced origin process no longer deletes files that its successor has confirmed. The successor also stops the audit of a 0.3.0
  predecessor. (L1)
- An election could confirm a publish that only the leader had synced. (L2)
- Half of an even number of voters could recover and drop confirmed publishes, and the disk that had them could join and delete them. (L3)
- `/ready` and `origins remove` wait for a silent origin that may hold a file's only copy, and a restarted learner makes that check too. (L4)
- Truncated copies and copies known to be corrupt no longer count toward a majority, and known corruption survives a restart. (L5)
- One read error at start made an origin discard its intact catalog. (L6)
- After a power loss, damage to the last confirmed log entry went unnoticed. (L7)
- After a forced recovery from an origin that had led without committing, the others dropped a confirmed publish instead of showing as diverged. (L8)
- An origin with a disk and a configuration from before others were added kept serving old content while they ran. (L9)
- `backup` refuses another site, a re-created one, or one restored from an older state, instead of erasing the backup. (L10)
- `backup` notices write errors that arrive at close, and `--verify` replaces content that it cannot read. (L11)
- `backup` asks every origin which files are lost; `restore` treats an unreadable file as damaged. (L12)
- `publish` refuses to replace a directory that has excluded paths, and gives the expiry time of an excluded path that has one. (L13 in part)
- `--exclude` and `--include-secret` match exactly as rsync does. (L14)
- `--delete-after` counts from the commit, and `rollback` drops expiry times that have passed. (L15)
- A publish without changes is no longer undone by an older scan or a repeat with `--if-generation`. (L16)
- Generation numbers never repeat after `restore`, `recover --accept-data-loss` or a second `bootstrap`. (L17)
- A publish that loses a race resolves its directory again. (L18)
- `rollback` without `--prefix` refuses whenever it would change several archives. (L19)
- An archive keeps its generations despite publishes at an enclosing prefix, 16 removals, or larger archives elsewhere. (L20)
- A commit needs the clocks of a majority, expiry ignores a step of the clocks for 24 h, and one slow clock removes nothing early. (L21, L34)
- `edges set` keeps what an earlier `edges set` assigned to a stopped edge. (L22)
- `dev --state-dir` refuses a directory whose files it would overwrite. (L23)
- `settings` refuses a file that has only a byte order mark. (L24)
- `--delete` refuses to withdraw a lost mount point, a missing directory with 100 files and a tenth of all, or a dated one with two thirds of the
  bytes. (L25)
- `backup --verify` deletes nothing before it has a replacement. (L26)
- `--max-delete` counts symlinks, and expiring files that are removed at once. (L27)
- `backup` refuses a directory that holds other files. (L28)
- Limits that allow no generation, path or client are refused, and so are durations and sizes that made a node panic. (L29)
- After a restore, `backup` keeps a newer backup, and edges delete what `--takedown` withdrew. (L30, X28)
- A lost mount point is remembered while it is excluded. (L31)
- An origin that was upgraded in place loses no file if the new process crashes. (L35)
- `backup` refuses a site whose disks were reverted, or that lacks the backup's settings or revocations. (L37, L41, L43)
- A publish uploads lost files through an origin that is catching up too, and exits with 0 only once a majority has them. (L38 in part, L39)
- An origin has the others check the files that it cannot repair, so a publish through any of them uploads those. (L55 in part)
- If nothing proves that a site continues its backup, `backup` keeps the previous catalog and its content as `catalog.generation-N`. (L43)
- A forced recovery, and the first start after `restore`, raise the catalog's format, so no generation number repeats and private paths are recorded.
  (L44, X45)
- `rollback` no longer undoes a nested archive's commands unasked. (L45, L53, L57)
- A generation that changed several archives is retained for each. (L48, L50, L51)
- A renewal keeps the key of a combined PEM file, and the certificate's owner and symlink. (L46)
- At `max_generations`, a generation counts for all of its archives, and the largest loses one. (L56, L58 in part)
- An inner archive's publishes no longer expire all history of the outer one. (L59, L65, L67 in part)
- Repeating `--immutable` for a parent of `--prefix` no longer merges archives, and `rollback N` stays within N's `--prefix`. (L60 in part, L66)
- `rollback --delete-after` also delays paths that its target had set to expire. (L62)
- A snapshot no longer changes the outcome of an open publish. (L64)
- `recover --accept-data-loss` finds a survivor that was added while another was cut off. (L68)

## Fixed: wrong answers

- A TLS 1.3 client that fragments a KeyUpdate loses its connection instead of getting wrong bytes. (W1)
- `export` no longer exits 0 with truncated or misdated files after an origin pauses. (W2)
- `get` and `export` sync each file and fail on a write error at close; `get` then keeps the earlier file. Cost: one fsync for each exported file and
  directory. (W3)
- When `proxy` is stopped or killed, its connections are reset, so Python and Java no longer keep a truncated file. (W4)
- After a redirect moves, the files at its target have a later date, and those at all its targets the resume guard; `?redirect-changed` is gone. Cost:
  mirrors of the target transfer the changed files again, some twice. (W5, W31, W33)
- A shared cache's revalidation for a client's range gets the guard's 412 instead of 304. (W6)
- Edges and DNS servers stop using a removed origin. (W7)
- Keeping a diverged catalog, or a second `bootstrap` by another administrator, recorded no loss, so a resumed download could join two versions.
  `recover --accept-data-loss` now also records a loss on a running cluster. (W8)
- `publish` fails if the tree changes during its scan, and keeps a symlink that passes through a moving symlink. Cost: each directory is read twice.
  (W9)
- `publish` no longer takes files with equal inode numbers for hard links. Cost: each link of a changed file is hashed. (W10)
- Resumptions by dnf and pacman are guarded, and files have `Digest` for every client, which protects an unrecognized aria2. Cost: 62 bytes per head;
  after a cut at a changed URL, pacman fails once more and then downloads the whole package. (W11)
- A new name in `roots` lifts no guard; `?version=` is checked at redirects to directories; a changed redirect to another server answers 412 to an
  earlier `If-Modified-Since` (except apt's); every URL is guarded on a site that had settings under 0.2.0. (W12)
- `proxy` forwards paths unchanged, and `get` keeps backslashes. (W13)
- `get --output /dev/stdout` or `/dev/fd/N` writes to the descriptor when it is redirected to a file. (W14)
- With `read_group_lease`, a suspended machine served a replaced file after it resumed. (W15)
- A pipelined response starts at most 512 KiB (was 2 MiB) or 3 s ahead, and `proxy` rechecks every response that waited. Cost: a round trip for most
  pipelined responses through `proxy`. (W16 in part)
- Python and Java get chunked framing with fields of their own too. (W17 in part)
- `zone.records` is served as typed, or refused. (W18, W28)
- pip's archives are chunked, so it notices a cut. Cost: before 26.1, pip shows no total size and does not resume. (W19, H124)
- The default `Cache-Control` has `must-revalidate`, so npm fails instead of installing a replaced version. (W20)
- `hold` refuses a symlink, and `rollback --prefix` one that has not moved. (W21)
- `restore --takedown` prints what it withdraws, and `--takedown-content` names content that the backup lacks. (W22)
- `--mutable` above or below an immutable prefix is refused. (W23)
- `wget -N` no longer keeps a file that was cut in the second of its date. Cost: wget gets 200 instead of 304 for dates within 310 s of the
  publish, or 65 minutes in a burst of publishes or before the upgrade. (W24, W32, W35, W40, H78)
- `proxy` distinguishes sites by port. (W25)
- Patterns support empty alternatives and non-ASCII characters, and a directory's `Content-Type` keeps its index file's `Content-Encoding`. (W26)
- urllib gets chunked framing with another client's `User-Agent`. Cost: so do most clients that send `Host` first and `Connection: close` last. (W46)
- `wget --mirror --continue` follows the links of a listing that it already has. (W47)
- `curl -z` no longer discards a new version whose date precedes its copy. Cost: that response has no `Last-Modified`, and a copy from the first 2
  minutes after a publish is fetched again. (W49, W51)
- `curl -z` replaces a copy from a redirect that was removed under 0.2.0. Cost: on a site that had settings then, it fetches files again until the
  first publish after the upgrade. (W12 in part)
- `wget -N` notices a truncated copy with its own fields too, also through `proxy`, and its clock may be 5 minutes behind. (W24, W52, W53)
- The first download of `curl --etag-compare` gets its tag as a trailer. Cost: it has no `Content-Length`. (W48 in part, W59, W65)
- `wget2 -c` fails at a guarded URL, and `curl -z --etag-compare` takes a new version. (W55 and W60 in part, W63)
- wget's retry no longer writes a wrong file if its URL has become a redirect or a directory. (W68, W71 in part)
- A rerun of `wget -r -c` or `wget -m` follows the links of a complete page. (W75, W79)

## Fixed: security holes and crashes

- `revoke` no longer misses a publisher after a failed attempt, or beside an edge of the same name. (X1)
- Renegotiation, KeyUpdate and incomplete handshakes stay within the limits on memory. Cost: a handshake on OpenSSL counts as 64 KiB of
  `connection_memory` while it runs. (X2)
- A publisher cannot abort origins by prefetching a huge declared size, or panic a handler with a huge timeout. (X3)
- A crafted symlink no longer stalls a commit or a listing. A path that takes over 4,096 components to resolve gets 404. (X4)
- A directory that becomes private or a symlink during the scan fails the publish. (X5)
- A commit, a change of settings or `origins remove` in progress fails once its author is revoked, and a replaced origin process disconnects a revoked
  edge. (X6 in part)
- Neither `rotate-ca` nor a second `enroll` widens a publisher, and `init` and `enroll` sync their files. (X7)
- `rollback` restores no secret or private file without its option, and `publish` withdraws a secret below an excluded directory, except another
  archive's. (X8, L32, L69, X49)
- `recover --accept-data-loss` after damage to the log's first sector crashed the origin at every start. (X9)
- A long manifest no longer aborts an origin. (X10)
- An edge can no longer stall an origin's disk reads, keep a handshake or a fill open, or exceed the limits with unread fills or HTTP/2 control
  frames. (X11, X12, X27)
- The fill of running downloads is guaranteed a third of the uplink cap, however many requests arrive. (X13)
- Another local user can no longer stop an origin or its takedowns with `flock`. (X14)
- An edge cannot read an unpublished file while origins replicate it. (X15)
- Origins no longer copy taken-down content back, keep it for an hour after `restart`, or let an edge renew its lease without limit. (X16)
- Edges erase taken-down content after a power loss, in a pack with a damaged table or ID, after a failed erasure, and within 5 s while origins are silent.
  (X17)
- `doctor` fails a CAA check that gets a referral, or has no name to check. (X18)
- Failing name resolution no longer keeps a revoked edge, or puts an origin's address, in DNS. (X19)
- No command panics when it cannot print. (X20, B26)
- Origins drop a finished download's MAC key within seconds, also after pauses and restarts. (X21, X32)
- What one publisher can make the origins remember of replaced paths and symlinks is limited. (X22, X33)
- Origins and edges keep running while they cannot create threads. (X23)
- `rotate-ca` leaves another site's credentials alone. (X24)
- `get` keeps the permissions of the file that it replaces, except set-ID bits. (X25)
- A path with thousands of segments no longer takes quadratic time. (X26)
- An edge's replaced processes no longer use up its polls for takedowns and revocations, and an origin's no longer restore finished downloads' keys.
  (X35, X36)
- A command could abort after it had printed its result. (X40)
- An origin that had missed a revocation accepted that administrator's commands, `recover` included. (X41, X42)
- An empty `--prefix` meant the whole site. (X44)
- A restored site refuses a revoked administrator before its first quorum. (X47)
- Taken-down content in an unreadable pack is deleted once the pack is readable. (U8 in part)

## Fixed: hangs, outages and cut downloads

- With three origins, restarts in place fail no download of pacman, wget or apt without retries. (H1)
- A restored site accepts `settings`, `edges set`, `origins remove` and `declare-stopped`, also if 0.3.0 restored it. (H2)
- A slow fill is no longer cancelled after 60 s, and an interrupted one continues where it stopped. (H3)
- After edges die or lose content, and in a burst of new files, an origin answers the excess with 503 instead of queueing its fill. (H4, H54)
- One publisher's slow uploads no longer hang other publishes. (H5)
- Concurrent uploads no longer stall downloads. One credential may have 1,024 transfers at an origin. (H6)
- `doctor` and `restart` find invalid media types and cache limits. If a successor ends after the handover, the old process starts the node again
  where systemd does not. (H7)
- `restart` is refused while a needed peer is stopping, cannot write its catalog, or is listed but absent. (H8)
- A slow name server or a silent first address no longer stops connections between nodes. (H9)
- A recovery could wait for ever for an origin that had been removed. (H10)
- A stalled standard error no longer hangs a node, and a stalled access log no longer blocks its signals. (H11)
- An origin whose disk has hung for 15 s is not ready, and a publish moves to another. An edge whose disk hangs fills the content instead. (H12)
- After SIGTERM, an origin stays until each download has finished or moved, and a fully tagged download keeps its file. (H13)
- An edge lets a slow pipelining client read its responses before it closes, and a large request body gets 405. (H14)
- An edge no longer resets clients that read at a few kB/s. (H15)
- A transient read error, a damaged inode, an undeletable file or a vanished directory in an origin's data has no lasting effect. (H16, H46)
- On a full disk, a log compaction stopped removals, and a voter stopped serving once it needed a snapshot. (H17)
- On full disks, neither a large removal nor publishes that keep failing block later removals and takedowns. (H17, H44, H57)
- An origin without room for a file no longer downloads it in a loop. (H17)
- An interrupted `restore` can be repeated. (H18)
- Digest downloads work after an edge reloads a new key, and tokens survive restarts and slow multi-range reads. (H19)
- A replaced process follows new credentials and origins, and an edge can fill after more than twelve restarts. (H20)
- An outage of 4 minutes no longer cuts downloads that cannot move, and a pipelined request no longer lets a short pause cut one. (H21)
- `reload`, `restart`, `doctor` and `status` check the dates of intermediate certificates, and a failed `reload` keeps the old ones. (H22)
- DNS leaves out dead IPv6 addresses, draining edges and edges that reset everyone, and keeps the fleet during an overload. Cost: AAAA answers are
  empty while only IPv4 addresses qualify. (H23)
- A failed thread creation no longer stops the repair of a file. (H24)
- `publish`, `backup` and `proxy` work over slow links, and relay links at 1% loss. (H25)
- After `takedown --lift`, paths answer 503 instead of starting a response and resetting it, and `rollback`, `backup` and `restore` work. (H26, H56)
- axel ends with 412 at a guarded URL instead of retrying without end. Cost: it needs `?version=` there, also with one connection. (H27)
- With `read_group_lease`, a region that had returned blocked publishes for a whole lease. (H28)
- An empty line after a request no longer prevents the takeover. (H29)
- A renewal keeps a certificate from `rotate-ca reissue`. (H30)
- A recovery gave a vote to an origin whose release could not read the catalog. (H31)
- uv, and pip with `fast-deps`, install wheels at guarded URLs. Cost: they download them whole to resolve them. (H32)
- `rotate-ca` finds nested and symlinked directories. (H33)
- A publish no longer cuts a slow, steady download through `proxy`. (H34)
- A pause of its origin no longer resets a download of a taken-down file. (H35)
- An edge no longer times its clients out after its own pause. (H36)
- A corrupt `revoked` file no longer revokes another node. (H37)
- The package creates the origin's data directory, so `restore` works on a new machine. (H38)
- A takedown that was lifted under 0.3.0 no longer counts as a lost file. (H70)
- Cached content no longer counts as new if only part of its file was requested, or after a restore. (H72)
- DNS keeps the fleet when all origins crash or fall silent. (H61, H73)
- An origin whose `blobs` directory is deleted or unmounted is not ready, and edges avoid it. (H75, H89)
- Restarts wait for the next request of Python's clients, and a sole origin's resets no new connection. (H77, H79)
- An audit that deletes many files no longer delays replication. (H82)
- `settings` during a restart of all origins no longer puts the site under the resume guard. (H86)
- An edge's restart no longer resets a digest response that has just started. (H88)
- Over 100,000 lost files no longer keep an origin unready beside one of 0.2.0. (U4 in part)
- An origin's crash early in a digest download no longer loses its lease. (U8 in part)
- A new origin that is slower than its nominal tag rate stops admitting downloads once tags are late. (U6 in part)
- A response that meets a corrupt part of its origin's copy continues with another origin's. (U9)
- An origin starts with a damaged inode of `packs` or `staging`, and continues the fill of a corrupt copy from another origin. (H68, H81)
- A revoked edge ends its downloads 5 s after they stall. (H93, H120, H125)
- An origin that was down during a restore no longer stops the restored site. (H95, H134)
- `reload` makes an origin adopt a peer's changed address. Edges need a restart. (H97)
- Clients get a valid certificate of another key type or origin in place of an expired one. (H98, H99, H108, H122)
- `get` keeps a FIFO open when it restarts. (H100)
- DNS no longer blames edges for an origin's full disk or expired certificate, an outage of their links, or a crash during a probe. (H101, H102, H104,
  H105)
- Nodes renew their credentials at origins that were added later. (H103)
- Through `proxy`, apt works at 128 kbit/s. (H109, H119)
- An origin whose blob disk fails with `EIO` is not ready, also once its file system is read-only. (H115, H118)
- A publish no longer cuts a `get` or `proxy` download whose reader is slow or paused. (H110, H111)
- A removed origin that runs again no longer stops the site's next recovery. (H127)
- A replaced edge process follows an origin to its new address. (H129)

## Fixed: other

- Simultaneous requests for new small files no longer make every origin push each one. (B1)
- Listings, aborted downloads, multipart ranges and responses of 8.5 kB keep the origin's share under 5%. (B2)
- An origin keeps its uplink cap after a restart and when edges resume, and passthrough its base rate. (B4)
- A client prefix has one share through all edges, and its flood gets no other clients refused. (B5)
- An idle origin admits a burst of slow clients, a slow disk gets no file in memory refused, and `get` and `proxy` wait for a `Retry-After` of up to
  180 s. (B6)
- A publish survives a second origin failure, the loss of a resumed upload and a concurrent takedown or lift. (B7, B45)
- `/ready` fails without a quorum, on a full edge or origin and with expired certificates. (B8)
- `status` lists every problem of an edge and names lost files beside a removed origin; `doctor` checks a DNS server's ports. (B9)
- The status's history adds up to what was delivered, an ended outage is only a warning, and edges that no origin can see are `unknown`. (B10)
- Fills no longer loop through an edge that has lost its copy, and wait at most 8 s for silent peers. (B11)
- An edge caches a segment again after a bad checksum and a file after a restore, and frees a deleted cache's space. (B12)
- Concurrent uploads no longer use the space of `min_free_space`. (B13)
- A hold also stops `--immutable` and `--mutable`, and `settings` no longer exits with 1 for a change that takes effect later. (B14)
- `backup` names lost files of earlier generations, and `--verify` repairs the catalog. (B16)
- `get` resumes listings, exits 7 for a redirect that it cannot follow and 2 for a missing `--output`; `proxy` keeps libtorrent's exemption and
  answers half-closed clients; a range from the start of an empty file gets 200. (B17)
- A new file keeps its modification time below a former symlink, and if it is 0. (B15 in part)
- The access log keeps 64 MiB of backlog, and a full disk leaves no partial line. (B18 in part)
- A removed symlink below an immutable prefix cannot return with other content. (B19)
- An oversized request between nodes gets 413, and `get` handles signals while it opens a FIFO. (B20, B21)
- A leader that resumes from a pause aborts no live publish, and `backup` works while one origin runs 0.2.0. (B22, B23)
- `rotate-ca reissue` changes nothing if a record is damaged. (B40)
- An origin no longer ends its catch-up because no other answers. (B41)
- `origins add` straight after `origins remove` could fail with "a majority of the voters is unreachable". (U2)
- A symlink that returns keeps its paths' dates, and listings get a new date at the upgrade from 0.2.0. (B15 in part)
- The counter for invoices stays an upper bound after a crash. (B18 in part)
- `status` has the problem `disk_fault`. (B49)
- An origin notices that a quickly lifted takedown has deleted its copy. (B52)
- `export` writes all intact files and names the others. (B53, B62)
- As root, `doctor` checks files as the node's user. (B55)
- `restore` reads a read-only backup that has lost its empty directories. (B56)
- `takedown --list`, `hold --list` and `settings` fail if they cannot write their output. (B57)
- An ancestor of a host name no longer gets NXDOMAIN. (B58)
- `rotate-ca` keeps a name's latest lifetime, and the key of a combined PEM file. (B61, B65)
- `zone.records` accepts `@` as a target, unquoted text that starts with `@` or `$`, and directives in lower case. (B68)
- The outcome log counts error pages and manifests in `released_bytes`. (B71)
- Status pages and `origins list` follow removed and moved origins. (B73)
- `restore` fails on a full disk instead of retrying, and refuses a revoked origin. (B74, B77)
- A revoked edge's byte counters stay for 5 minutes, so that they are scraped. (B75)
- `rotate-ca reissue` keeps a combined `.key` file whole. (B76)

## Against release 0.3.0

Each cell has release 0.3.0 and then commit 3a53407. They alternated three times on an idle guest with 32 AMD EPYC CPUs, each with
`scripts/benchmark-deployed --dedicated --rounds 1 --servers nginx,splitkey`.

| Traffic and load | Origins to nginx | Edges to plain nginx | Session p99, ms | Origin share |
|---|---|---|---|---|
| `packages`, warm, saturated | 2.50x (2.46-2.63); 2.53x (2.37-2.66) | 1.54x (1.42-1.57); 1.62x (1.54-1.63) | 3,899 (3,834-4,096); 3,834 (3,736-4,030) | 0.28%; 0.25% |
| `packages`, hits | 2.96x (2.75-2.99); 2.69x (2.62-2.82) | **1.84x** (1.80-1.86); **1.65x** (1.60-1.76) | 5,767 (5,243-5,898); 5,505 (5,308-5,571) | 0.26%; 0.24% |
| `packages`, cold, 30% | 0.97x (0.87-1.02); 0.97x (0.94-1.09) | 0.69x (0.63-0.72); 0.70x (0.68-0.81) | 201 (188-221); 193 (190-209) | **18%; 18%** |
| `small-files`, warm, 80% | 2.08x (1.98-2.27); 2.00x (1.92-2.03) | 1.77x (1.71-1.88); 1.75x (1.71-1.79) | 43 (38-52); 42 (40-43) | **7.0%; 5.6%** |
| `long-tail`, warm, 80% | 1.77x (1.70-2.01); 1.67x (1.55-2.02) | 1.14x (1.13-1.34); 1.14x (1.04-1.45) | 49 (45-60); 97 (72-120) | 0.98%; 0.80% |
| `long-tail`, cold, 20% | 0.84x (0.80-0.92); **0.73x** (0.72-0.81) | 0.62x (0.61-0.68); 0.55x (0.54-0.61) | 34 (32-35); 68 (67-72) | **42%; 42%** |

Pipelined sessions of rarely requested files have twice the p99 of 0.3.0. When those files are cold, origins need 15% more CPU time and edges 13%;
on package hits, 10% and 12%. The causes are not traced.

## Results of the fault suite

All figures are from one run each of release builds. `scripts/test-faults` at commit 2fc23f6, on one machine with 32 cores, violated no [guarantee](../docs/verification.md#what-is-checked):

| Arguments | Responses checked | Confirmed writes |
|---|---|---|
| `--seed 1 --origins 3` | 885,496 | 2,133 |
| `--seed 2 --origins 5` | 1,278,413 | 2,719 |
| `--seed 3 --origins 8` | 1,674,027 | 3,224 |
| `--seed 4 --origins 6 --regions` | 1,325,880 | 2,524 |
| `--seed 5 --origins 8 --regions` | 1,552,053 | 2,689 |
| `--seed 6`, disk faults only | 356,637 | 987 |
| `--seed 7 --origins 4` | 1,084,101 | 2,481 |

**At commit 3a53407, seed 1 violated Recovery:** a path did not expire in time after a clock fault ([B34](bugs/b34-corrected-sole-clock.md)).

`scripts/test-schedules` at commit 3a53407, with 6 origins and 4 edges, had no violation and no failed package download. Every file was exact before and after a restore.

| Schedule | Responses checked | Confirmed writes |
|---|---|---|
| `faults` | 532,551 | 78 |
| `faults`, origins in regions | 560,665 | 72 |
| `edges-first`, from 0.3.0 | 573,989 | 69 |
| `origins-first`, from 0.3.0, origins in regions | 561,856 | 69 |

At commit ecc0806, six sites ran [on separate machines](../docs/verification.md#on-separate-machines) without a violation: 76 virtual machines with 1 or 2 cores for each node, in locations 30 to 70 ms apart.

| Schedule | Origins | Edges | Responses checked | Confirmed writes | Failed of 22,371 package downloads |
|---|---|---|---|---|---|
| `faults` | 3 | 4 | 309,370 | 903 | |
| `faults` | 6 in regions | 4 | 513,962 | 719 | |
| `faults` | 8 | 7 | 342,249 | 97 | 21 |
| `faults` | 8 in regions | 7 | 510,309 | 83 | 20 |
| `edges-first`, from 0.2.0 | 5 | 6 | 415,097 | 108 | 7 |
| `origins-first`, from 0.2.0 | 6 in regions | 6 | 607,031 | 98 | 6 |

- The first two had settings and takedowns instead of package downloads. Origin share after the faults was 1.1 to 2.1%.
- Every failed download began while all nodes were without power, and used up its 12 retries.
- All 23 upgrades and 26 restarts in place succeeded. Outside power losses, one package request failed during the upgrades, on an open connection that closed as an origin was replaced. Its retry completed.
- All 18,576 packages and other files of the last four sites were exact by `export` and through each serving edge, before and after a restore. Revocations survived it.
- With two holders paused, the slowest of 25 cold files took 6.1 s in another region. With dead or empty holders it took at most 0.6 s.

Not run on separate machines: `recover`, membership changes, corrupt disks, clock steps, CA rotation, `consensus.read_group_lease`, a return to 0.2.0, and the takeover rule.
All machines had AVX-512, so no history covers the other kernels; the tests of `crates/crypto` do.
