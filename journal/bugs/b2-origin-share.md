# B2 and B3: the origin's share was above its floor

- **Found** by the scale tester (a model).
- **Cause.** Every head, part header and listing crossed the uplink whole. An aborted download wasted up to 32 times its length in tags of 0.2%.
- **Fix.** `PackedLiteral` compresses short literals against the link's previous ones, and names a long one that the link has carried. Edges ask for it in their pings, so nodes of 0.3.0 are unaffected. With HMAC-SHA256 the reserve is at most 20 times the bytes read.
- **Rejected.** Splicing a listing like a blob: anonymous requests would write to the store.
- **Cost.** With HMAC-SHA256, a reserve is complete after 6 s instead of 4. An edge holds up to 1 MiB for each link. The CPU time of LZ4 for each head was not measured.
- **Test.** `scripts/test-regressions B2` and `B3`. Two more scripts pass by 0.2 points, which idle links use up on a slow machine, so they are no cases: `test_share_exceeds_limit_above_break_even.py` and `test_small_responses.py`.

Three origins and four warm edges, one run each, by a packet counter:

| Traffic | Before | After | Handshakes and tags alone |
|---|---|---|---|
| A listing of 70 kB | 100.6% | 0.6% | |
| Downloads aborted after 3.5 s | 6.5% | 4.2% | |
| 20 ranges of 4 KiB | 7.2% | 4.8% | 1.5% |
| One file of 8.5 kB | 6.4% | 2.3% | |
| 1,000 different files of 8.5 kB | 6.8% | 3.8% | |
| 26 kB on new connections | 6.2% | 4.8% | |
| 4 KiB | 12.6% | 4.8% | 1.5% |
| 4 KiB on new connections | 35% | 27% | 20% |
| 304 | 140% | 45% | 15% |
| 304 on new connections | 555% | 457% | 360% |
| A fifth of the clients without CBC | 20.4% | 20.4% | 20%, their bytes |

The last four rows miss 5% even at their floor, as does content with under 21 downloads of each copy. Only refusing stock clients would lower them.
Different files on new connections break even at 27 kB, not at the 25 kB that the manual stated. A listing over 1 MiB is only compressed.
