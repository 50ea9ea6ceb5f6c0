"""SEC-8: an origin that once fails to write its list of revocations never repeats that, and forgets one at its next start.

Trigger: the write fails during `revoke`, as on a full disk, and would succeed afterwards. A publish follows.
Expected: the file gets the revocation, since `recover` has no other source without a quorum. Got: it stays absent.
--control lets the first write succeed.
"""

from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import enroll_publisher, run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("X1125")
def test_failed_revocation_write_is_not_repeated(deployed_cluster):
    cluster, origin = deployed_cluster, deployed_cluster.origins[0]
    path = Path(origin["data_directory"], "revoked")
    enroll_publisher(cluster, "stolen", "/")
    if not IS_CONTROL:
        path.with_suffix(".new").symlink_to("/dev/full")
    run_checked(cluster, "revoke", "stolen", "--role=publisher")
    if not IS_CONTROL:
        has_failed = wait_until(lambda: f"cannot write {path}" in Path(origin["log"]).read_text(), 30)
        require_condition(has_failed, "the write has not failed")
        path.with_suffix(".new").unlink()
    cluster.publish_files({"file": b"content"})
    assert wait_until(lambda: path.exists() and "stolen" in path.read_text(), 30)
