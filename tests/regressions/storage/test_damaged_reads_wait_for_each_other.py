"""PUB-20, REP-11: while an origin is paused, responses from damaged copies wait for each other's timeouts.

Trigger: of three origins, the edge uses the first and the third is paused. Six files are corrupt on the first two, and one more only
on the first. Clients request the six, and then the other file.
Expected: the second origin supplies that file at once. Got: it waits up to 8 s for each of the six.

--control pauses no origin.
"""

import signal
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import flip_bit, get_blob_path
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

TIMEOUT = 15


@pytest.mark.bug("H74")
def test_damaged_reads_wait_for_each_other():
    unavailable = {f"/{index}": create_content(index, 4 * MIB) for index in range(6)}
    files = {**unavailable, "/file": create_content("file", 4 * MIB)}

    with ConsensusCluster(3, 1) as cluster:
        cluster.publish_files(files)
        paths = [get_blob_path(origin, content) for origin in cluster.origins for content in files.values()]
        require_condition(wait_until(lambda: all(path.exists() for path in paths), 60), "an origin lacks a file")
        cluster.attach_edge(cluster.edges[0], cluster.origins[:1])
        for origin, corrupt_files in zip(cluster.origins, [files, unavailable]):
            for content in corrupt_files.values():
                flip_bit(get_blob_path(origin, content), 300_000)
        if not IS_CONTROL:
            cluster.signal_node(cluster.origins[2], signal.SIGSTOP)
        require_condition(cluster.fetch_until_answered("/hello.txt", 60)[0] == 200, "the site does not serve")
        threading.Thread(target=fetch_responses, args=(cluster, unavailable, None, 120), daemon=True).start()
        time.sleep(2)
        start_time = time.monotonic()
        ((status, body),) = fetch_responses(cluster, ["/file"], timeout=TIMEOUT)
        duration = time.monotonic() - start_time
    assert body == files["/file"], f"GET /file gave {status} after {duration:.1f} s"
