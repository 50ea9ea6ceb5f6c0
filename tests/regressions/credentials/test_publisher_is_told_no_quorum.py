"""CRED-1: with a publisher's credential, an administrator's command retries for 20 s and reports a missing quorum.

Expected: a prompt failure that does not blame the quorum. --control uses the administrator's credential.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import enroll_publisher


@pytest.mark.bug("B802")
def test_publisher_is_told_no_quorum(deployed_cluster):
    config = None if IS_CONTROL else enroll_publisher(deployed_cluster, "job", "/debian")
    result = deployed_cluster.run_command("block", "198.51.100.0/24", config=config)
    assert "quorum" not in result.output and result.duration < 15, f"after {result.duration} s: {result.output}"
