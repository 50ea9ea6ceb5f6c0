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

from fleet_helpers import IS_CONTROL, is_on_disk, wait_until
from harness import Cluster, create_content, fetch_paths, report_result, require_condition

MAX_DELAY = 12
files = {f"/{index}.bin": create_content(index, 50_000) for index in range(12)}

with Cluster(origin_count=5) as cluster:
    edge = cluster.edges[0]
    cluster.publish_files(files)
    require_condition(
        asyncio.run(fetch_paths(cluster, edge, files, files)) == {"ok": len(files)}, "the files are not served"
    )
    require_condition(
        wait_until(lambda: all(is_on_disk(edge, content) for content in files.values()), 10) is not None,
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
        measure_delay = lambda content=content: delays.append(wait_until(lambda: not is_on_disk(edge, content), 60))
        threads.append(threading.Thread(target=measure_delay))
        threads[-1].start()
        time.sleep(max(0, 3 - result.duration))
    for thread in threads:
        thread.join()
delays = sorted(60 if delay is None else round(delay, 1) for delay in delays)
report_result(delays[-1] <= MAX_DELAY, f"seconds from each confirmed takedown to the deletion at the edge: {delays}")
