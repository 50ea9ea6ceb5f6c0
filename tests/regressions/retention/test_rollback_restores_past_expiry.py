"""K9, PUB-13: `rollback` restores expiry times that have passed, so the restored paths are removed at once.

Trigger: generation N has a package that `--delete-after 5s` keeps. After its expiry, `rollback N`.
Expected: the restored path stays for a while, or the command does not count it as restored.
Got: exit 0 without a warning; the leader removes the path within a second, in a further generation.
--control rolls back to the generation before N.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.commands import get_generation, run_logged
from regressions.support.http_client import get_response_status


@pytest.mark.bug("L15")
def test_rollback_restores_past_expiry(cluster):
    cluster.publish_files({"Packages": b"1", "a_1.deb": b"version 1"}, "--prefix", "/debian")
    cluster.publish_files({"Packages": b"2", "a_2.deb": b"version 2"}, "--prefix", "/debian", "--delete-after", "5s")
    target_generation = get_generation(cluster) - IS_CONTROL
    time.sleep(9)
    require_condition(get_response_status(cluster, "/debian/a_1.deb") == 404, "the package has not expired")
    generation = get_generation(cluster)
    result = run_logged(
        cluster, "rollback", target_generation, "--prefix", "/debian", "--delete-after", "3days", "--hold"
    )
    time.sleep(2)
    status, new_generation_count = (
        get_response_status(cluster, "/debian/a_1.deb"),
        get_generation(cluster) - generation,
    )
    assert status == 200 or new_generation_count < 2, (
        f"2 s after rollback exited {result.returncode}, the restored path gives {status}; {new_generation_count} new generations"
    )
