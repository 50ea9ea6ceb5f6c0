# Review of descriptors, the upgrade from 0.2.0 and the changed tests

Descriptors put a MAC key on every origin and let several origins tag one sequence number, so a fault there could break integrity or key
isolation. A model that did not write the code reviewed it at 077c31b, and the tests up to d6b0b04. **It found no way to get a second
plaintext for a sequence number, and no key outside an origin's memory.** It found five faults in the bounds.

## Each known mistake and its test

Tests are in `tests/tests/simulation/{lying_edge,takeover}.rs`, `tests/tests/origin/descriptors.rs` and `crates/tagging`, unless a module is named.
A star means that the mistake was put into the product behind an environment variable, and that the test then failed. All 11 such mutations were detected.

| Mistake | Test |
|---|---|
| A resumed record starts at another byte offset | `no_claim_obtains_a_second_plaintext_for_a_sequence_number`* |
| The descriptor omits a literal of a chunked or multipart body | The same*, and `short_and_multipart_ranges_of_an_image_survive_…` |
| A holder accepts an unknown layout | `holder_declines_an_unknown_layout_version_…` |
| Sequence numbers are not all fixed at sealing | `no_claim_obtains_…`*; new: `drain_seals_a_running_response_after_earlier_ones_…`* |
| The home's credit check, timeout or lost link ends a moved download | `only_the_end_of_the_download_or_a_long_disuse_drops_a_descriptor`* |
| The edge passes on duplicates from the previous origin | `downloads_survive_any_sequence_of_faults_that_leaves_a_holder`* |
| An edge renews a descriptor for ever | `descriptor_that_an_edge_keeps_in_use_lasts_only_until_its_expiry`*; new: `pending_attaches_do_not_keep_an_expired_descriptor` |
| A revoked edge*, another edge* or a holder without a quorum gets tags | `holder_tags_nothing_past_the_end_for_another_edge_or_without_a_barrier` |
| A taken-down blob is taken over | `no_origin_takes_over_or_keeps_a_taken_down_file`* |
| A restarted holder collects the blob | `restarted_holders_keep_a_removed_file_for_its_download` |
| Repeats are free, or a claim earns a reserve | `repeated_attaches_are_charged_as_handshakes`*, `claims_of_an_attach_earn_no_lookahead_or_reserve` |
| The byte count is no upper bound, or a false stall is logged | `successor_of_the_only_origin_takes_over_and_each_process_logs_its_part` |
| A worker has links to few origins | `assignment::every_worker_links_to_the_nearest_origins_that_accept_connections`. Links follow the origins that accept; none opens for one download |
| An alert or a pipelined request follows the sealing | `no_claim_obtains_…` and `drain_seals_…` |
| `max_fragment_length` changes the records | `tls_options::max_fragment_length_selects_passthrough`: such a connection has no tagger |
| A removed origin still gets descriptors | New: `removed_origin_gets_no_descriptor`*. `revoke` refuses an origin that is a member |
| An edge calls the route for descriptors | `routes::every_route_that_an_edge_can_reach_…` |
| A key reaches an edge, a disk or a log | `key_isolation::takeover_puts_the_server_mac_key_only_in_the_memory_of_origins`, now with the logs at their default level |
| An ID is reused | None. IDs are random, and a table never replaces an entry |

## Faults found

The first four have tests that failed before their fixes.

| Fault | Fix |
|---|---|
| An attach counted as a use while it waited for its barrier, so overlapping attaches kept an expired descriptor, and its blob, for ever | An expired descriptor is neither found nor renewed |
| A client's invalid record aborted the connection and left its descriptor on every origin for 10 minutes, charged to nobody. With 512 ranges, about 2,300 of them fill an edge's share | That abort ends the descriptor |
| Each edge could take a fifth of the free table, so 10 colluding edges left about what release day needs, and more left nothing | Each edge may always have 2 MiB. A greater divisor would only have raised the number of edges needed, and limited large ones |
| An update held up to 4,096 descriptors of any size. One that outlasted its 30 s would be repeated for ever | 4 MiB per update |
| A holder's first offer crossed the end of a download, and gave the descriptor back to its home for 10 minutes. A flaky test showed it | Origins remember ended IDs for 10 to 20 s |
| A range that was sealed after 5 s closed its connection without notice. Python's `http.client` then raised `RemoteDisconnected` at its next request | Such a range now has `Connection: close` |
| From the source: one edge's claimed rates made an origin look full to all edges, which stopped their optional moves | The demand that a link is told limits the other edges' claims |
| From the source: probes get no descriptor, which is one more way to recognize them | None. An edge could already recognize them |

## Real clients

`descriptors/real_clients.rs` pauses each download, kills all three origins in turn, and has no outage reserve. The threshold is 32 MiB and the
file 48 MiB. curl, wget, aria2, urllib and Chromium finish on their first connection. apt gets no descriptor, and completes its pipeline by retrying.
In one manual run, urllib read a chunked body of 1,060 MiB whose literal at 1 GiB came from a successor.

## The upgrade from 0.2.0

- **No divergence.** `experiments/descriptor-review/catalog-divergence.rs` applied 4,000 random logs of formats 1 and 2 to both releases' state machines:
  1.2 million commands and 179,901 generations. Every outcome and every snapshot was identical. It draws no extension commands.
- **Stored data.** In one run, three origins and an edge of 8e5b3ee were upgraded in place, with two 150 MiB downloads, and publishes, settings and
  takedowns from both releases' commands. All 349 files verified. After every node was then killed, the edge needed no fill, and no file held the taken-down bytes.
- In that run the first upgraded origin wrote a pack, which raised its blob store's format while the others still ran 0.2.0. Packs now wait for the catalog's format.
- The deletion guard refuses a directory of 90 files that keeps none or one, but not one that keeps two or disappears. deletion-guard.md has the fix.
- Files and directories that became private were withdrawn, also behind symlinks, under `--immutable` and with `--delete-after`. `id_dsa`, `.htpasswd-old` and
  `.htpasswd_admin` were not taken for secrets; they now are.

## Tests that changed since 0.2.0

The comparison was of each test function's text at both commits, and of the diffs of `tools/faults`, `tools/checker` and the mutations.

| Change | Judgement |
|---|---|
| `change_of_root_counts_as_a_change_of_content` was deleted | Restored. Its condition now has the date of the earlier root's copy, since the current date rightly gives 304 |
| `wasted_reserves_…` waits 2,400 s instead of 600 | Looser, with the product: the default budget is four times as large, so its refill rate is the same. An explicit budget refills four times as slowly |
| The fault suite runs with `tagging.outage_reserve=5s` | It no longer covered the default reserve. Even seeds have that again |
| The checker accepted a `Retry-After` of 180 s instead of 5 for every 503 | Restored to 5 where the body names another reason than tag capacity |
| The checker lets a listing's date advance with the settings, and accepts 200 for a dated listing during an upgrade | Looser, as the product's documented behaviour requires. Neither accepts stale content |
| The fault suite skips rollbacks to an equal tree, and never removes origin-0 of a mixed cluster | `unchanged_publishes_make_no_generation_and_use_no_quota` covers the first |
| `short_and_multipart_ranges_…` counted the descriptors of its reference downloads, and could kill an origin too early | It now first waits until those are gone, which is one more assertion |
| In one seed of `no_claim_obtains_…`, the home came to tag the whole response before its first tick, so no descriptor existed | The credit before the sealing is halved. The seeds, actions and assertions are the same |
| Other tests of the cache, read-ahead and quotas were deleted | Each has a replacement for the new mechanism. Those of `concentrate_load` went with it |

## What a hostile edge gets, as released in 0.3.0

| An edge that | Gets |
|---|---|
| Asks for a position of its choice | Whole records, because it can name only a record index |
| Sends requests or bad records to the first origin | No further response or alert: no sequence number is left |
| Uses another edge's ID, is revoked, or asks an origin without a quorum | Nothing. Each takeover follows a read barrier |
| Asks for a file that has been taken down | No takeover. The origin that is serving the download finishes it |
| Keeps a download open | Its blob for at most an hour plus the body's length at 4 kB/s; for 10 minutes once no origin serves it |
| Asks for the same tags again | Them, counted in its [invoice bound](../docs/monitoring.md#bounding-an-invoice). From the fifth time at an origin, each request costs it a handshake |
| Claims a position, a rate or a queue of tags | No outage reserve. Credits for tags from another origin earn one at no more than 100 Mbit/s |
| Starts very many downloads | At most a fifth of the 1 GiB that each origin allows for descriptors. Every other edge keeps room for 2 MiB, about 4,000 downloads |
