"""AVL-2: a digest download is cut if its origin crashes in the download's first seconds and the file expires.

Trigger: no retention. 2 s into a download through `splitkey proxy`, its file is replaced and the sole origin is killed and started.
Expected: the lease keeps the file. Got: only renewed leases were saved, every 5 s. --control omits the crash.
"""

import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy

SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=0s", "publishing.audit_interval=1s")


@pytest.mark.bug("U8")
def test_crash_loses_new_digest_lease():
    content = create_content("image", 100 * MIB)
    with Cluster(origin_settings=SETTINGS, edge_settings=["cache.memory_size=32MiB"]) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.publish_files({"image": content})
        port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/image")
        response = client.getresponse()
        require_condition(response.status == 200, f"the response has status {response.status}")
        cluster.publish_files({"image": b"replaced"})
        time.sleep(2)
        if not IS_CONTROL:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        time.sleep(6)
        try:
            outcome = "ok" if response.read() == content else "another body"
        except (OSError, http.client.HTTPException) as error:
            outcome = type(error).__name__
    assert outcome == "ok", f"the download's outcome is {outcome}"
