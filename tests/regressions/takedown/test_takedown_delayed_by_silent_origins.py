"""PUB-15: while a minority of the origins is silent, edges need 10 s more per silent origin to delete taken-down content.

Trigger: 2 of 5 origins are paused (SIGSTOP); one file is taken down every 3 s.
Expected: the edge deletes each within about 5 s (this script allows 12 s).
Got: up to 25 s, because the edge polls the origins in turn, whether or not it knows that they are silent.
--control pauses no origin.
"""

import asyncio
import os
import signal
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.disks import is_on_disk
from regressions.support.http_client import fetch_paths
from regressions.support.waiting import measure_wait_time

MAX_DELAY = 12


@pytest.mark.bug("X17")
def test_takedown_delayed_by_silent_origins():
    files = {f"/{index}.bin": create_content(index, 50_000) for index in range(12)}

    with Cluster(origin_count=5) as cluster:
        edge = cluster.edges[0]
        cluster.publish_files(files)
        require_condition(
            asyncio.run(fetch_paths(cluster, edge, files, files)) == {"ok": len(files)}, "the files are not served"
        )
        require_condition(
            measure_wait_time(lambda: all(is_on_disk(edge, content) for content in files.values()), 10, interval=0.1)
            is not None,
            "the files are not cached",
        )
        for origin in [] if IS_CONTROL else cluster.origins[3:]:
            for pid in cluster.list_pids(origin):
                os.kill(pid, signal.SIGSTOP)
        time.sleep(3)
        delays, threads = [], []
        for path, content in files.items():
            result = cluster.run_command("takedown", path)
            require_condition(result.returncode == 0, result.output)
            measure_delay = lambda content=content: delays.append(
                measure_wait_time(lambda: not is_on_disk(edge, content), 60, interval=0.1)
            )
            threads.append(threading.Thread(target=measure_delay))
            threads[-1].start()
            time.sleep(max(0, 3 - result.duration))
        for thread in threads:
            thread.join()
    delays = sorted(60 if delay is None else round(delay, 1) for delay in delays)
    assert delays[-1] <= MAX_DELAY, f"seconds from each confirmed takedown to the deletion at the edge: {delays}"
