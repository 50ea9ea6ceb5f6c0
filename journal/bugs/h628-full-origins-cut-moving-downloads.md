# H628: full origins refused the downloads of one that died

- **Found by:** an independent test (a model).
- **Symptom:** while idle apt connections filled the two survivors for 10 s, all ten downloads of the dead origin were cut.
- **Cause:** a moved connection needed room like a new one. Its refusal was the frame for an unknown descriptor, which the edge gives up after 3 s. From the fifth attempt, a move was also refused for handshakes, uplink and tag work.
- **Fix:** a move whose previous origin is unreachable may use a second budget of `max_connections`, with the usual shares. It is separate, so an edge's moves cannot exclude other edges' new clients.
  An origin that still has no room leaves the attach unanswered. Edges, those of 0.5.0 too, repeat that with a doubling timeout and never take it for a loss.
- **Rejected:** evicting an idle connection, which may belong to another shard, and of which there may be none. A new kind of refusal, which an edge of 0.5.0 would not parse.
- **Cost:** an origin can hold twice as many connections, and the second half is outside `connection_memory`. They have no TLS session or input buffer. An unanswered attach delays the next origin's turn by 0.5 s at first, and by up to 32 s.
- **Test:** `scripts/test-regressions H628`; `full_origin_takes_as_many_required_moves_again`; `repeated_attaches_are_charged_as_handshakes` now fails on a refusal.
