# Drawing membership changes, old backups and rolling restarts

## Problem

448 random faults found nothing at 0bbc685, and directed tests then found a lost publish (recovery restored an obsolete
voter set) and a ten-minute loss of a vote (a rolling restart after collection). The suite could reach neither state:

- Its membership never grew, and every origin was back within seconds, so no disk held an obsolete voter set.
- After a full restart all origins started within half a second, before a wrong recovery could serve.
- Its log never reached 1 MiB before collection began, so no origin restarted from a snapshot of collected generations.
- It ran an audit every 2 s to get collection into a short run. An audit also clears the stale list of missing
  blobs, so the setting itself hid the second bug.

## Options

Independent single faults reach the first bug only through about seven particular steps in order, which a run of
a hundred faults does not draw. We added two *procedures* with random parameters instead, drawn like any other
kind and under the same load and checker. Rejected publishes of 1,500 long paths make the origins write snapshots
without changing the checker's model of the tree.

## Results on 0bbc685

`splitkey-faults run --seed 1 --edges 2 --clients 12 --kinds KIND`, next to the released binary:

| Kind | Origins | Found in round | Violations |
|---|---|---|---|
| `restart-after-voter-change` | 3, grown to 5 | 1 | Freshness 34, Durability, Integrity, Atomicity, Validators, Recovery |
| the same | 5, grown to 8 | 1 | Freshness 22, Durability, Recovery |
| the same | 8 | 1 | Freshness 10, Durability, Validators, Recovery: generation 6 after a write of 39 |
| `restart-origins-in-turn` | 3 | 3, the first after collection | Recovery: an origin was not ready after 120 s |

## Wrong guesses

- *Turn audits off on every restarted origin.* Then nothing was collected after the first round: no violation in 16 faults.
- *Turn them off on one origin.* It logged "cannot repair blobs" but regained its vote, because the other two were
  a majority for those blobs. Two origins must hold stale lists. The procedure now restarts all without audits, and then all with them.

## Stopped clocks

SIGSTOP leaves the monotonic clock running, so a lease would notice the pause; a suspended virtual machine would not.
A time namespace cannot change its offset once it has a process, and libfaketime applies one offset to both clocks, whose
steps of years would move the monotonic clock backward. A 50-line preloaded library subtracts the paused time, and adds it to
the absolute deadlines of futex waits, which would otherwise return at once.
