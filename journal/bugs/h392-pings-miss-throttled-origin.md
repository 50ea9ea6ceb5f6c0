# H392: an edge worker can miss an origin that is throttled every 100 ms (open)

- **Symptom:** with an origin stopped for 90 ms of each 100, p99 stayed at 100 to 180 ms in 5 of 16 runs. In four of them only seven of the eight workers had a verdict, and where that was sampled, the origin kept a third of the requests.
- **Likely cause:** a busy link is pinged every 100 ms, so all pings can arrive while the origin runs, and no trial starts. That is also the default period of a CPU quota. With a period of 73 ms,
  all eight workers had a verdict in each of seven runs. The simulation pings at random times, and so missed it.
- **Remedy, neither built nor tested:** `experiments/slow-origins/busy-ping-interval.patch`.
- **Closed-loop clients** also hide a period of 73 ms, in 3 of 3 runs: a ping shares a request's write, and they send only after a response. By reading, the patch would not help there.
- **Test:** the manual case `H392`, with one such client. `experiments/slow-origins/scenario.py starvation --rate 4540` shows it in about a third of the runs.
