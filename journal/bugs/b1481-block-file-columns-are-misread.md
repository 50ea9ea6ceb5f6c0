# B1481: `block --file` misreads the column after an address

- **Found by:** a test of the fix of [B722](b722-block-file-misread.md) (a model).
- **Symptom:** `192.0.2.7,-33.86,151.21` and `192.0.2.8,-,12` were refused as ranges, although release 0.5.0 accepts them. One row with host bits made a whole column of prefix lengths count as other numbers, so the command blocked single addresses and exited with 0.
- **Cause:** the check for a range in `crates/network/src/list.rs` saw cells, and not whether a space or a separator had divided them. The check for lengths gave up at the first number that was none.
- **Fix:** a range's end must be in the address's own column. A column counts as prefix lengths if more of its numbers are valid lengths than not.
- **Cost:** a dash in a column of its own is a placeholder, so `192.0.2.10,-,20` blocks one address, as in 0.5.0.
- **Test:** `B1481`; `counts_remarks_and_empty_columns_are_accepted` and `no_mistyped_network_is_skipped_or_guessed`.
