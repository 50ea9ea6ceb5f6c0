# H78: wget's check of a current mirror caused fill

- **Found by:** the consumers tester (a model).
- **Symptom:** for 40 files that were published 10 minutes after their modification, the origin sent 110 MiB, and some requests got 503.
- **Cause:** since [W35's fix](w35-dates-ahead.md), every publish counted as possibly dated an hour ahead, so wget got 200 instead of 304.
- **Fix:** catalog format 5 records which dates were at most 10 s ahead of their commits. For those, the margin is 70 s instead of 61 minutes.
- **Limit:** a file whose date is within the margin of its publish still gets 200. wget's request for it equals that for a copy which was cut
  in that second ([W24](w24-wget-partial-date.md)). Publishes before format 5 keep the long margin.
- **Rejected:** withholding the body of such a 200 would fail the clients that need it.
- **Cost:** 16 bytes for each burst of publishes, up to 4,096. W24 can recur for a client whose clock is over a minute behind, so
  both margins have since grown by 4 minutes.
- **Test:** `H78`, which fails without the fix; `only_the_dates_of_a_burst_may_be_far_ahead_of_their_commits`.

nginx answers 304, and so has W24 at any clock. `compares_size = false` does the same, and the case with `--override` tests it.
