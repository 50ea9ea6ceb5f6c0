"""PUB-15: an edge's replaced processes use up its rate of takedown polls, so the origin refuses them.

Trigger: default settings; the edge restarts in place 20 times (the first argument changes the count), and each process
keeps one slow download. Then three cached files are taken down, one after another.
Expected: the origin answers every poll, so each file leaves the edge's disk within about 5 s.
Got: it refuses most polls, and each refusal delays a deletion by 5 s.
--small lowers each process's memory. --control starts no slow download.
"""

import asyncio

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import is_on_disk
from regressions.support.http_client import SlowDownload, fetch_paths
from regressions.support.waiting import measure_wait_time


@pytest.mark.bug("X35")
@pytest.mark.bug("X35", "60", "--small")
def test_replaced_edges_use_up_polls():
    RESTART_COUNT = int(ARGUMENTS[0]) if ARGUMENTS and not IS_CONTROL else 20
    files = {f"/{index}.deb": create_content(index, 3 * MIB) for index in range(3)}
    image = create_content("image", 30 * MIB)

    edge_settings = ["relay.workers=1", "cache.memory_size=4MiB"] if "--small" in ARGUMENTS else []
    with Cluster(edge_settings=edge_settings) as cluster:
        origin, edge, delays = cluster.origins[0], cluster.edges[0], []
        cluster.publish_files({**files, "/live.iso": image})
        for _ in range(RESTART_COUNT):
            if not IS_CONTROL:
                SlowDownload(cluster, edge, "/live.iso", image, 50_000)
            result = cluster.restart_node(edge)
            require_condition(result.returncode == 0, result.output)
        for path, content in files.items():
            asyncio.run(fetch_paths(cluster, edge, files, [path]))
            is_cached = (
                measure_wait_time(lambda content=content: is_on_disk(edge, content), 60, interval=0.1) is not None
            )
            require_condition(is_cached, f"{path} is not on the edge's disk")
            result = cluster.run_command("takedown", path)
            require_condition(result.returncode == 0, result.output)
            delays.append(measure_wait_time(lambda content=content: not is_on_disk(edge, content), 60, interval=0.1))
        refusals = cluster.get_metrics(origin, "link_refusals_total.*/edge/(takedown|revocations|members)")
    assert not refusals and None not in delays, (
        f"the deletions took {[delay and round(delay, 1) for delay in delays]} s; refused polls: {list(refusals.values())}"
    )
