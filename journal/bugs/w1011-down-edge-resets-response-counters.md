# W1011: a down edge erases the metrics of running edges

- **Found by:** a developer (a model), while reading the sampling of edges for its cost.
- **Symptom:** an edge has been down since before an origin's start. That origin's `splitkey_origin_edge_responses_total`, handshake and `cuts_downloads` series are absent for that edge, and for some running ones.
- **Cause:** `Archive::complete_edges` appended the edges that only the archive knows to a sorted list. `remove_other_edges` searches that list by bisection, missed some names, and deleted their series each second.
- **Fix:** the list is sorted.
- **Cost:** one pass over a sorted list each second.
- **Test:** `scripts/test-regressions W1011`.
