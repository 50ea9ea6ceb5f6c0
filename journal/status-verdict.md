# A status that says whether clients can download

## Problem

Release 0.2.0 listed what was down, not what clients got. It said "No problems" with an expired certificate, with a file missing
from every origin, with 59 of 60 requests refused, and beside a red origin share of 102%. Its data lived in each origin's memory, so
a rolling restart removed a dead region, and an origin's death removed its traffic from the past hour.

## Decisions

**One list of problems.** The verdict is the worst severity in it, and a figure is red only with a problem. Before, the origin
share had a threshold of its own.

**Origin share** counts only while origins and edges each send 5 Mbps. Without a minimum, heartbeats make an idle site 42,141%. The
alert's former minimum, 100 Mbps delivered, would hide origins that send 1 Gbps for 50 Mbps; 5 Mbps is 5% of it.
The chart leaves out minutes below 5 Mbps, and its axis ignores the highest tenth of the rest.

**Refusals.** `splitkey_origin_refusals_total` gives the reasons but not the ratio: it counts probes, and connections that the edge
then takes to another origin. The ratio is that of 503 responses. Connections that no origin took are the edge's own claim, so they
are that edge's problem and cannot make the verdict an outage.

**Known edges and history** are saved in `status-1` and copied between origins. These alternatives were not built:

| Option | Why not |
|---|---|
| The catalog | Needs a new format, which starts only after the rolling upgrade that would lose the edges; and a log entry per minute and origin |
| A file alone | A replaced disk forgets, and a dead origin's history is unreadable |
| Copies alone | A full restart or a single origin forgets |
| Restoring edges into the fleet registry | DNS servers and prefetch would see entries without a heartbeat |

Down edges used to expire after a day, which turned the status green in the same way. They now stay until they are revoked.

**The refresh** patches the document in place. Replacing the body would lose each table's horizontal offset, the focus and the selection.

## Wrong guesses

- That intersecting the origins' failed repairs finds a lost file. Only the origin that got the request knows; the others wait up to
  10 minutes for an audit. Each origin now checks its disk for what its peers cannot fetch.
- That no edge is in DNS when all probes fail. The server then names the last good ones and reported them as `in_dns`, dead ones
  included, so the verdict was "Clients can download". The browser test with a DNS server found it. Such edges now report their failure.
- That `min_free_space = "1 PB"` stalls a test's catch-up. It is capped at a tenth of the file system; the test stalls the transfers instead.

## Screenshots

`SPLITKEY_SCREENSHOT_DIRECTORY=DIRECTORY scripts/test status` saves each tested state at widths 1280 and 360.
