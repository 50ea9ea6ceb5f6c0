# Durations on a counter of elapsed time

## Problem

Expiry compared Unix times with a majority's wall clocks, filtered for steps. A majority that started ahead expired paths early (L21), and the filter
made commits late for 24 h after a correction (B34). An origin sees the same two clocks in both cases, so no filter serves both.

## Options

| Option | Result |
|---|---|
| The leader adds a second every second | 86,400 entries a day on an idle site, and a full disk's reserve is gone in hours |
| Rare ticks, and a commit starts at the last one | The next tick includes time before the commit: early by up to the interval |
| The next tick starts the commit's delays | It rewrites the tree outside a commit, and an open draft brings the delays back |
| A commit asks the leader for its time | Early by the commit's own latency, and a former leader's late tick needs an ownership protocol |
| Any origin's reading advances the counter, at most to the first start time that it has not seen | Chosen |

The invariant is in `state/elapsed_time.rs`. A simulation with delays of up to 19 s and restarts finds no early end. With delays under 300 ms and
0.1 to 100 commands a second, the counter loses under 1 s in 60 s.

## Costs

- A duration starts 1 s after the counter, and a path's deadline is rounded up, so a path goes up to 2.5 s late.
- The leader records the time when something is due, and otherwise after a tenth of the remaining time (5 s to 5 minutes). A restart can lose that much,
  and time in which no origin runs is lost. With no duration running, it writes nothing.
- The fastest monotonic clock sets the rate. A clock that runs fast is outside the fault model; one that stops, as in a suspended machine, is harmless.
- The counter starts at the last commit before the migration. Starting at a majority's wall clock was the first design, and a review showed that it repeats L21
  at the upgrade and at each restore. Deadlines from before are therefore late once, by the time between that commit and the upgrade.
- Dates still need a majority's wall clock, because clients compare them with their own.
