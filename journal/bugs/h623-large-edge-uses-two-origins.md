# H623: an edge with over 8 cores uses only two to four origins

- **Found by:** an independent test (a model).
- **Symptom:** with 32 workers and 8 origins of 50 connections each, 92 of 280 downloads were reset while four origins had none.
- **Cause:** to keep an edge at about 8 links for each origin, each worker had a fixed subset of the origins. Clients go to the first workers
  that have CPU time, whatever the state of their origins, and those workers had the same two.
- **Fix:** a worker links to all chosen origins or to none. The workers with clients have links, and as many idle ones, at least 8 in all.
  An idle edge keeps its 8 links for each origin, and one of 32 workers now chooses four origins instead of eight.
- **Other options:** placing clients by their workers' origins would spread light load over many workers, which [costs CPU time](../edge-concentration.md),
  and cannot know a client's host name or prefix backoff. A full mesh would cost each origin 64,000 idle links from 1,000 edges.
- **Cost:** the linked workers double at most every 500 ms, so a burst at an idle edge lands on 8 workers, and stays there. A busy edge has up to 64 links to each origin.
- **Result:** 0 of 280 reset, with 22 to 42 connections at each origin.
- **Test:** `H623`, and `workers_with_clients_and_as_many_spares_link_to_all_selected_origins`.
