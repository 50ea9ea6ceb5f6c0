"""CFG-2, PUB-18: `publishing.max_generations = 0` passes `doctor` and `restart`, and expires every earlier generation at once.

0 means "no limit" for `uplink_megabits_per_second` and `max_connections_per_client`, and no site can have 0 generations.
--control sets 1000.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster


@pytest.mark.bug("L29")
def test_zero_max_generations_erases_history():
    with Cluster(origin_settings=["publishing.max_generations=999"]) as cluster:
        origin = cluster.origins[0]
        for index in range(3):
            cluster.publish_files({"file": b"%d" % index})
        cluster.edit_config(origin, "max_generations = 999", f"max_generations = {1000 if IS_CONTROL else 0}")
        exit_code = cluster.restart_node(origin).returncode
        time.sleep(5)
        result = cluster.run_command("rollback", 3)
    assert result.returncode == 0, f"`restart` exited with {exit_code}; rollback by one generation: {result.output}"
