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

**What remains.** The packs of 0.3.0 have no checksums, and a record does not state its blob or its size, so its ID cannot be computed again. Erasing them
all, as for 0.2.0, would empty every edge's cache at the same moment.

**Cost.** 4 KiB for each pack and one more buffered write for each batch. Each edge sends a poll to each origin every 5 s. Small files that 0.2.0 cached are filled again once a site has a takedown.

**Tests.** `X17`; in `crates/edge/tests/cache/tiers.rs`, `takedown_erases_content_whose_slot_is_lost_or_damaged`, `failed_erasure_is_repeated` and
`files_of_earlier_releases_are_served_taken_down_and_evicted`.
