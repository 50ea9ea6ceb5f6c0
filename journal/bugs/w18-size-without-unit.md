# W18: a size without a unit was read as bytes

**Found by:** the monitoring tester (a model).

**Symptom:** `cache.disk_size = 500` gave no disk cache, and `admission.connection_memory = 4096` refused every client.

**Cause:** The library's deserializer accepts bare numbers, and ignores the case of a unit.

**Fix:** Every size in a configuration goes through `deserialize_size`, which refuses a bare number other than 0, and units such
as `Gb`.

**Cost:** A configuration with a bare number, which the manual never allowed, needs its unit.

**Test:** `scripts/test-regressions W18`, whose scripts fail on 0.3.0. The unit test is in crates/link/src/size.rs.
