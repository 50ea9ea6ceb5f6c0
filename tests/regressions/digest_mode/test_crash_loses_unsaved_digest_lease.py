"""AVL-2: a digest download is cut if its origin crashes before it has saved the lease, and the file then expires.

Trigger: no retention. The sole origin crashes after its manifest and before the save, which strace delays to fix that order.
The edge is paused, so that it renews nothing until the origin has started, the file is replaced and audits have run.
Expected: the lease keeps the file. Got: the manifest is sent before its lease is durable. --control omits the crash.
"""

import http.client
import signal
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, start_wrapped_node
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import start_splitkey_proxy

SETTINGS = ("publishing.retained_generations=1", "publishing.minimum_retention=0s", "publishing.audit_interval=1s")
STRACE_COMMAND = ["strace", "-f", "--seccomp-bpf", "-qq", "-o", "/dev/null", "-e", "trace=openat"]


@pytest.mark.bug("U8")
def test_crash_loses_unsaved_digest_lease():
    content = create_content("image", 100 * MIB)
    with ConsensusCluster(origin_settings=SETTINGS, edge_settings=["cache.memory_size=32MiB"]) as cluster:
        (origin,), (edge,) = cluster.origins, cluster.edges
        cluster.publish_files({"image": content})
        cluster.kill_node(origin)
        injection = [f"-P{origin['data_directory']}/leases-1.new", "-e", "inject=openat:delay_enter=5s"]
        start_wrapped_node(cluster, origin, [*STRACE_COMMAND, *injection])
        require_condition(
            cluster.fetch_until_answered("/hello.txt", 60)[0] == 200, "the site does not serve after 60 s"
        )
        # The pause must not reach the stall timeout.
        options = ["--edge", edge["https_address"], "--stall-timeout", "120s"]
        port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", *options)
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/image")
        response = client.getresponse()
        require_condition(response.status == 200, f"the response has status {response.status}")
        cluster.signal_node(edge, signal.SIGSTOP)
        if not IS_CONTROL:
            cluster.kill_node(origin)
            cluster.start_node(origin)
            cluster.wait_until_ready(origin)
        cluster.publish_files({"image": b"replaced"})
        time.sleep(8)
        cluster.signal_node(edge, signal.SIGCONT)
        try:
            outcome = "ok" if response.read() == content else "another body"
        except (OSError, http.client.HTTPException) as error:
            outcome = type(error).__name__
    assert outcome == "ok", f"the download's outcome is {outcome}"
