# H636: one region could hold a majority of the votes

- **Found by:** an independent test (a model).
- **Symptom:** with regions of three, three and two origins, the loss of the first stopped publishing until `recover --accept-data-loss`, although five origins ran.
- **Cause:** voters were the first five names, and a lost vote went to the first learner by name.
- **Fix:** a free or lost vote goes to the region with the fewest. If a region has three votes and the learners allow a set without such a region, the leader moves votes in one joint
  membership. That is the only mechanism, so it covers a new site, an existing one and a region that has returned.
- **Not done:** votes do not move between two regions, or in a site of 5, 1 and 1 origins. One region would keep a majority there, and the site would survive fewer failures in it. Nor do they move while
  an origin has no `region`, a voter is behind, or an origin restarts or leaves: those must not wait for the blob check of an optional change.
- **Cost:** where one region had a majority, each commit, and each barrier outside a read group, now takes a round trip to the next region.
- **Test:** `scripts/test-regressions H636`; `votes_move_only_to_end_a_regions_majority_or_to_replace_a_lost_voter`.
