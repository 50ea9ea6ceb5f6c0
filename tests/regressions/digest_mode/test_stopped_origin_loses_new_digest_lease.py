"""AVL-2: a digest download is cut if its origin stops in the download's first seconds and the file expires.

Trigger: no retention. A file is replaced 1 s into its download through `splitkey proxy`, and the origin that sent the manifest is
killed for good. Got: the edge's first renewal came up to 5 s later, when the other origins no longer granted a lease.
--control kills no origin.
"""

import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.disks import get_blob_path
from regressions.support.programs import start_splitkey_proxy
from regressions.support.waiting import wait_until

SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=0s", "publishing.audit_interval=200ms")


@pytest.mark.bug("U8")
def test_stopped_origin_loses_new_digest_lease():
    content, unread_content = create_content("image", 100 * MIB), create_content("unread", MIB)
    with Cluster(3, 1, origin_settings=SETTINGS, edge_settings=["cache.memory_size=32MiB"]) as cluster:
        (edge,) = cluster.edges
        cluster.publish_files({"image": content, "unread": unread_content})
        port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
        # The download begins just after the edge has started, so that its periodic renewal is 5 s away.
        cluster.kill_node(edge)
        cluster.start_node(edge)
        cluster.wait_until_ready(edge)
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/image")
        response = client.getresponse()
        require_condition(response.status == 200, f"the response has status {response.status}")
        sender = max(cluster.origins, key=lambda origin: cluster.sum_metrics(origin, "origin_responses_total"))
        time.sleep(1)
        cluster.publish_files({"image": b"replaced", "unread": b"replaced"})
        others = [origin for origin in cluster.origins if origin is not sender]
        if not IS_CONTROL:
            cluster.kill_node(sender)
        is_collected = wait_until(lambda: not any(get_blob_path(own, unread_content).exists() for own in others), 60)
        require_condition(is_collected, "the unread file is not deleted")
        time.sleep(1)
        try:
            outcome = "ok" if response.read() == content else "another body"
        except (OSError, http.client.HTTPException) as error:
            outcome = type(error).__name__
    assert outcome == "ok", f"the download's outcome is {outcome}"
