"""CRED-2, CRED-5: an empty file in issued_certificates/ makes `revoke` fail, also with `--force` and `--role`.

Trigger: the record of the name is empty, as a power loss after an `enroll` of release 0.3.0 leaves it (X7).
Expected, and release 0.3.0: the name is revoked. Got: exit 1, and the publisher still publishes.
--control leaves the record intact.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import enroll_publisher, run_logged


@pytest.mark.bug("X30")
def test_damaged_record_blocks_revoke(cluster):
    config = enroll_publisher(cluster, "leaked", "/")
    if not IS_CONTROL:
        (Path(cluster.admin_config).parent / "issued_certificates/leaked.publisher.crt").write_bytes(b"")
    exit_code = run_logged(cluster, "revoke", "leaked", "--force", "--role", "publisher").returncode
    publish_code = run_logged(
        cluster, "publish", cluster.directory / "initial", "--timeout", "2s", config=config
    ).returncode
    assert publish_code != 0, f"`revoke --force` exited with {exit_code}, and the name's `publish` with {publish_code}"
