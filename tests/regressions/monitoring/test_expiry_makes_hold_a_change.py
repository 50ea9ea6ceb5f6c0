"""OPS-9: once the generation of an archive's last change has expired, a later `hold` counts as that change.

Trigger: an archive keeps 2 generations, and is held and released twice. Expected: `changed_at` is the time of the
publish, or unknown. Got: the time of a hold. --control keeps 16 generations.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import DeployedCluster
from regressions.support.commands import get_cluster_status, get_history, run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("W883")
def test_expiry_makes_hold_a_change():
    settings = [f"publishing.retained_generations={16 if IS_CONTROL else 2}", "publishing.minimum_retention=1s"]
    with DeployedCluster(origin_settings=settings) as cluster:

        def get_change_time():
            archives = get_cluster_status(cluster)["archives"]
            return next(archive["changed_at"] for archive in archives if archive["prefix"] == "/debian")

        def is_publish_retained():
            return any(own["first_number"] == number for own in get_history(cluster)["generations"])

        cluster.publish_files({"a": b"a"}, "--prefix", "/debian")
        expected_time, number = get_change_time(), get_history(cluster)["generations"][-1]["generation"]
        time.sleep(2)
        for _ in range(2):
            run_checked(cluster, "hold", "/debian")
            run_checked(cluster, "hold", "--release", "/debian")
        require_condition(IS_CONTROL or wait_until(lambda: not is_publish_retained(), 90), "no generation expires")
        assert get_change_time() in (expected_time, None)
