"""REP-5: a `block` that meets a concurrent one fails, although no attempt was lost.

Trigger: no fault. Six scripts block networks at the same time, through the followers. Expected: each exits with 0, as in
release 0.5.0. Got: some exit with 1 and say that an earlier attempt may have taken effect. --control runs one at a time.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster

COMMAND_COUNT = 120


@pytest.mark.bug("B885")
def test_concurrent_blocks_fail():
    with ConsensusCluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        leader = cluster.find_leader()
        config = cluster.create_admin_config([origin for origin in cluster.origins if origin is not leader])

        def block_network(index):
            return cluster.run_command("block", f"198.51.{index}.0/24", config=config)

        with ThreadPoolExecutor(1 if IS_CONTROL else 6) as pool:
            failures = [result.output for result in pool.map(block_network, range(COMMAND_COUNT)) if result.returncode]
        assert not failures, f"{len(failures)} commands failed: {failures[0]}"
