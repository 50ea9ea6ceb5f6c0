"""OPS-3: on SIGTERM, a sole origin exits while a response still needs its content.

Trigger: a slow client downloads 8 MiB through a cold edge, and the origin gets SIGTERM.
Expected: SIGTERM "lets responses finish for at most 1 h".
Got: the edge has all tags, so the origin exits after 1 s. The download stalls, and is cut when the edge gives up after 5 minutes.

--control downloads the file once before, so that the edge has it. The edge's small memory tier stands for a busy edge, whose
read-ahead is shared.
"""

import os
import signal
import time

from harness import MIB, Cluster, SlowDownload, create_content, report_result
from storage_helpers import IS_CONTROL, fetch_responses, wait_until

with Cluster(edge_settings=("cache.memory_size=32MiB",)) as cluster:
    origin, content = cluster.origins[0], create_content("file", 8 * MIB)
    cluster.publish_files({"file.bin": content})
    IS_CONTROL and fetch_responses(cluster, ["/file.bin"])
    download = SlowDownload(cluster, cluster.edges[0], "/file.bin", content)
    time.sleep(5)
    os.kill(cluster.list_pids(origin)[0], signal.SIGTERM)
    duration = wait_until(lambda: not cluster.list_pids(origin), 10)
    outcome = download.finish_download()
    report_result(outcome == "ok", f"seconds until the origin exited: {duration}; the download: {outcome}")
