# B5: fairness stopped at the edge

- **Found** by the fleet tester (a model). One address held 886 of 900 connections through 8 edges. Its cold downloads at one edge got a light client of the others refused 20 times in 25.
- **Cause.** Prefixes were counted within each edge. Fill is requested by a segment's owner, so its delay counted against that edge's clients.
- **Fix.** Every budget also counts a prefix through all edges. Cold bytes are attributed to the prefix that was admitted for them ([H4](h4-no-refusal-after-edges-die.md)).
- **What cannot be exact.** An origin cannot tell a prefix at two edges from one edge that states a false address. With an exact 8/9, that edge could exclude its victim everywhere. So a prefix's largest usage through one edge counts at another only up to 64 times its usage there. An even flood gets 8/9, and one that first fills a single edge at most 80/81. A first attempt left the victim one connection, and failed `flood_of_handshakes_is_refused_while_another_edge_is_served`.
- **Second attempt.** A flood that starts at one of 8 edges holds 846 of 900 connections (`--sequential`, expected to fail). Without the factor of 64 it held 807, but an edge that stated its victim's address again shut it out, and two tests of that failed.
- **Wrong guess.** Bounding the flood's backlog at 2 s should have kept delays under the 4 s at which light clients were refused. The backlog gathers at one owner, which gets a quarter of the cap; the limit is now 8 s.
- **Twin at the edge.** After any refusal an edge offered that origin no connection for 10 ms, so a refused flood shut out every other prefix: the script's second prefix got 0 connections, and now gets 88. A recently refused prefix now pauses only such prefixes.
- **One later run** still refused the light client twice; its cause was not observed. Two candidates were removed: two workers could overdraw the budget between check and charge, and charges ended after 5 s, before the light client's limit. Twelve traced runs had delays of at most 2.8 s.
- **The limit of 8 s** was the remaining cause that could be shown. With nodes paused at random for up to 0.6 s, as on a loaded machine, the light client came within 11% of its limit. A flood of 40 MiB files, which are charged for only 4 MiB, got it refused 3 times in 25. The delay now refuses no new file of up to 4 MiB while heavier prefixes have caused most of the fill; the budget bounds such files. Both floods then pass, and the unit test in `admission/cold.rs` covers the rule.
- **Cost.** One more table lookup for each charge. During a flood, a light client can wait over 8 s for a small new file instead of getting 503.
- **Test.** `scripts/test-regressions B5`.
