# B722: `block --file` skips or narrows lines, and exits with 0

- **Found by:** an independent test (a model).
- **Symptom:** lines such as `9120 192.0.2.7` or `- 192.0.2.0/24` are dropped if they precede the first plain network, although they are errors after it.
  `192.0.2.0,24` and `192.0.2.10 - 20` block one address. `;192.0.2.0/24`, a line that is commented out, is blocked. That breaks TRF-1.
- **Cause:** `visit_rows` in `crates/network/src/list.rs` takes any earlier line for a title, even one with an address in it, and `parse_row` ignores what follows a bare address.
- **Fix:** each of these is an error that names its line: an address inside a title, a range after a bare address, `;` right before a network without a heading that has semicolons, and a column of prefix lengths.
  That column looks like one of counts, which public lists have. So it is refused only if most numbers in it are lengths that leave their addresses no host bits.
- **Cost:** a title with an address needs a `#`, also in the DNS server's map. A very short list with counts, such as the sole line `192.0.2.8,30`, needs `/32`.
- **Test:** `B722`; `no_mistyped_network_is_skipped_or_guessed` and `counts_remarks_and_empty_columns_are_accepted`.
