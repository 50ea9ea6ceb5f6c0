# H3: fills of over 60 s started again from their first byte

**Found by** the fleet tester (a model).

**Symptom.** At 100 kB/s, five cold files of 2 MiB never finished. At the uplink cap, a cold burst lowered goodput to 11%.

**Cause.** The edge limited a whole request to 60 s, its queueing at the origin included. The origin answered the retry from chunk 0, and the edge
needed one complete response.

**Fix.** A request ends only after 130 s without a chunk, which is later than the server's own 408. Origins start at the requested chunk. A fill adopts the chunks
that are in memory, and ends with the last one that it lacks. Only the request that supplies that chunk ends early, so an overtaken peer cannot look timely by sending one chunk.

That alone left the cold burst at 1.39 copies, because peers hedged behind a queue of 140 s. Admission now refuses such a burst (H4).

**Cost.** An origin of 0.3.0 still starts each retry at chunk 0.

**Tests.** `H3`; `interrupted_fills_keep_their_chunks_until_the_segment_is_stored` in the edge, and `response_starts_at_the_requested_chunk` in the origin.
