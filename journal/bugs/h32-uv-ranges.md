# H32: uv could not install a guarded wheel

- **Found** by the connectors tester (a model). After a recovery or a replacement, `uv pip install` failed with 412.
- **Cause.** uv reads metadata from ranges without a validator if `HEAD` has `Accept-Ranges`.
- **Fix.** At a guarded URL it does not get that field. An exemption would let it read two versions.
- **Cost.** uv downloads such wheels whole to resolve them.
- **Test.** `scripts/test-regressions H32`.
- **Twin,** seen by the packages tester (a model). pip with `--use-feature=fast-deps` failed alike, and is treated alike
  (`clients/test_guard_depends_on_client_fields.py`).
