# W18: `zone.records` served other data than was typed

**Found by:** the monitoring tester (a model).

**Symptom:** Quoted strings in parentheses kept their quotes and lost text, `\059` became two other bytes, and a surplus field was
dropped.

**Cause:** hickory's zone parser does all three.

**Fix:** `zone_text.rs` splits the text into fields and gives the library plain lines. A last field whose removal changes nothing
is refused as surplus, and so are other classes, escapes that the library would misread, and records that cannot be encoded.

**Cost:** Escapes of bytes outside printable ASCII are refused.

**Test:** `scripts/test-regressions W18`, whose scripts fail on 0.3.0. The unit tests are in crates/dns/src/zone_text.rs.

Of two CNAME records for one name, only the last was served. A CNAME beside any other record is now refused
(`cname_beside_another_record_is_refused`).
