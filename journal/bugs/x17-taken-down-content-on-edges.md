# X17: taken-down content stayed on edges

**Found by** the fleet and libraries testers (models). The packs of 0.2.0 were a known limit, and the damaged table was part of U8.

| Symptom | Cause | Fix |
|---|---|---|
| It survived a power loss | Content bypasses the page cache and its slot does not, and a takedown finds content by its slot | Indexing a pack erases all data that no slot covers |
| It survived a damaged table | Undecodable slots were skipped | A pack with an unreadable or undecodable table is deleted |
| It survived a corrupt segment ID | A slot had no checksum | A block after the table has 16 bits for each ID, and a record that does not match is erased |
| It stayed after EMFILE | The failed erasure was ignored, and so was a pack that could not be opened | Both are repeated every 5 s |
| It stayed for 24 s with silent origins | One origin was polled every 5 s, and the loop waited for it | Every origin is polled every 5 s, and no poll waits for another |
| It stayed in a pack of 0.2.0 | That release's two processes overwrote each other's records in a restart in place, so content can lie inside another record | The first takedown erases every pack of 0.2.0 |

**Wrong guess.** Checking a 0.2.0 table for overlapping slots is not enough: the process that wrote last can leave a consistent table over the other's bytes.

**The packs of 0.3.0** have no checksums, and a record does not state its blob or its size, so its ID cannot be computed again. A takedown knows
both, though, so it can recognize the content.

| Option | Result |
|---|---|
| Erase them all, as for 0.2.0 | Empties every edge's cache at the same moment |
| Erase records whose ID is nearly right | Instant, but misses an ID that was overwritten |
| Compare every record of the right length with the blob's hash, through its proof or its content | Exact, but one read for each record, and all full segments have the same length |
| **Both: compare all, the nearly right ones first, for 100 ms in each round of 5 s** | A flipped bit is found in the first round, and nothing else is evicted |

What remains: on a large cache of 0.3.0, a record whose ID is damaged in both halves is reached only after hours or days, and the search starts again at each restart.

**Cost.** 4 KiB for each pack and one more buffered write for each batch. Each edge sends a poll to each origin every 5 s. Small files that 0.2.0 cached are filled again once a site has a takedown.

**Tests.** `X17`; in `crates/edge/tests/cache/tiers.rs`, `takedown_erases_content_whose_slot_is_lost_or_damaged`, `failed_erasure_is_repeated`,
`takedown_finds_misnamed_records_in_packs_without_checksums_and_spares_the_others` and
`files_of_earlier_releases_are_served_taken_down_and_evicted`.

## Still open

The slow search in the packs of 0.3.0 has no test; it needs a large cache.
