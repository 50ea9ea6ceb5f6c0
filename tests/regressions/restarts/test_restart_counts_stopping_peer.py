"""OPS-1, AVL-1: `restart` counts an origin that is stopping toward the quorum, and the site then stays down.

Trigger: three origins. One has had SIGTERM for maintenance and is finishing a download; its /ready is 503. `restart` runs on
another, and that download ends during the handover.
Expected: the restart is refused, or the two running origins serve.
Got: it is accepted; they refuse every request until the stopped origin is started again.

--control lets the download end before the restart, which is then refused.
--upgrade starts from release 0.5.0.

The bug was found with an earlier release in the place of 0.5.0.
"""

import signal
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import BINARY, MIB, create_content, get_release_binary, start_command
from regressions.support.commands import install_binary, run_logged
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import start_passthrough_download
from regressions.support.waiting import wait_until


@pytest.mark.bug("H8")
@pytest.mark.bug("H8", "--upgrade")
def test_restart_counts_stopping_peer():
    with ConsensusCluster(
        3, 2, binary=get_release_binary("SPLITKEY_0_5") if "--upgrade" in ARGUMENTS else BINARY
    ) as cluster:
        install_binary(cluster, BINARY)
        content = create_content("image", 40 * MIB)
        cluster.publish_files({"image": content})
        stopping, restarted, _ = cluster.origins
        cluster.attach_edge(cluster.edges[0], [stopping])
        download = start_passthrough_download(cluster, "/image", content)
        cluster.signal_node(stopping, signal.SIGTERM)
        time.sleep(3)
        require_condition(cluster.list_pids(stopping) and not cluster.is_ready(stopping), "the origin is not draining")
        if IS_CONTROL:
            download.finish_download()
            wait_until(lambda: not cluster.list_pids(stopping), 20)
        restart = start_command(cluster, "restart", "--timeout", "20s", config=restarted["config"])
        time.sleep(0.3)
        download.finish_download()
        log_line(f"restart: exit {restart.wait()}: {restart.stdout.read().strip()}")
        status, body, _ = cluster.fetch_until_answered("/hello.txt", 20, cluster.edges[1])
        run_logged(cluster, "origins list")
    assert status == 200, (
        f"restart exited {restart.returncode}; with two of three origins running, GET /hello.txt gave {status} {body[:50]!r}"
    )
