"""K13 (OPS-6): after a crash, the invoice counter is below the bytes that clients have accepted.

Trigger: a client downloads 50 MiB, and the origin is killed and started. This repeats 5 times.
Expected: the counter is an upper bound. Got: it lacks most of those downloads. OPS-6 states this loss ("at most 2 s").

--control waits 3 s before each kill.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B18")
def test_crash_loses_invoice_bytes():
    with ConsensusCluster() as cluster:
        origin, content, accepted_size = cluster.origins[0], create_content(1, 50 * MIB), 0
        cluster.publish_files({"image": content})
        for _ in range(5):
            require_condition(cluster.fetch_until_answered("/image", 10)[1] == content, "the download failed")
            accepted_size += len(content)
            time.sleep(3 if IS_CONTROL else 0)
            cluster.restart_origins()
        time.sleep(3)
        counted_size = int(cluster.sum_metrics(origin, 'origin_edge_bytes_total.*kind="(?!claimed)'))
    assert counted_size >= accepted_size, f"clients accepted {accepted_size} bytes, and the counter has {counted_size}"
