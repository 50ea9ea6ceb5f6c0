# X13: a flood of requests starved the fill of running downloads

- **Found** by the fleet tester (a model). Multi-range requests from one address slowed a cold download at another edge from 2,000 to 39 kB/s.
- **Cause.** Relay traffic had priority up to 94% of the uplink cap, whoever caused it.
- **Fix.** Fill is guaranteed a third of the cap. What it takes of that is deducted from the relay budget, so the flood is in excess, loses its priority and meets the existing refusals.
- **Rejected.** Half of the cap: passthrough alone (48%) would then put relay traffic in excess, and so would the tags of a release day.
- **Cost.** While fill saturates the uplink, new connections are refused from 62% of relay traffic, not 94%. Fill above its third still yields to a flood.
- **Test.** `scripts/test-regressions X13` (1,865 kB/s), and `relay_flood_leaves_fill_its_guarantee_and_is_in_excess`.
