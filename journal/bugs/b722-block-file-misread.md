# B722: `block --file` skips or narrows lines, and exits with 0

- **Found by:** an independent test (a model).
- **Symptom:** lines such as `9120 192.0.2.7` or `- 192.0.2.0/24` are dropped if they precede the first plain network, although they are errors after it.
  `192.0.2.0,24` and `192.0.2.10 - 20` block one address. `;192.0.2.0/24`, a line that is commented out, is blocked. That breaks TRF-1.
- **Cause:** `visit_rows` in `crates/network/src/list.rs` takes any earlier line for a title, even one with an address in it, and `parse_row` ignores what follows a bare address.
- **Test:** `traffic/test_block_file_is_misread.py`.
