# B726: `consensus.catalog_cache_size` needs no unit of bytes

- **Found by:** an independent test (a model).
- **Symptom:** `2097152` and `"16Gb"` are accepted and read as bytes. Every other size refuses both, as CFG-6 promises.
- **Cause:** the field in `crates/catalog/src/consensus/config.rs` lacks `deserialize_with = "splitkey_link::deserialize_size"`.
- **Test:** `configuration/test_catalog_cache_size_needs_no_unit.py`.
- **Fix:** the field has it. A configuration with a bare number needs a unit.
