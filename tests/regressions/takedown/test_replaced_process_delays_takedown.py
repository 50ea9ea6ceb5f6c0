"""PUB-15: taken-down content stays after its last response, while a replaced process serves another file.

Trigger: two downloads that cannot move are running when their origin restarts in place. Both are taken down, and one download finishes.
Expected: that file is deleted, and the other download ends whole. Got: both stayed until the replaced process exited.
`--origins 3` restarts one of three. `--control` leaves out the restart.
"""

import signal

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.consensus import ConsensusCluster
from regressions.support.disks import get_blob_path
from regressions.support.http_client import PipelinedDownload
from regressions.support.waiting import wait_until

SETTINGS = ("tagging.max_lookahead=4MiB", "tagging.max_outage_reserve=4MiB")


@pytest.mark.bug("X16")
@pytest.mark.bug("X16", "--origins", "3")
def test_replaced_process_delays_takedown():
    files = {path: create_content(path, 60 * MIB) for path in ("/finished", "/running")}
    with ConsensusCluster(get_option("--origins", 1), 1, origin_settings=SETTINGS) as cluster:
        origin, edge = cluster.origins[0], cluster.edges[0]
        cluster.attach_edge(edge, [origin])
        cluster.publish_files(files)
        downloads = {path: PipelinedDownload(cluster, path, content) for path, content in files.items()}
        for download in downloads.values():
            download.finish_request()

        def is_deleted(path):
            return not any(get_blob_path(origin, files[path]).exists() for origin in cluster.origins)

        # With several origins, the restart lets the edge move both downloads, which only the takedown forbids.
        if len(cluster.origins) > 1:
            cluster.signal_node(edge, signal.SIGSTOP)
        if not IS_CONTROL:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        run_checked(cluster, "takedown", *files)
        cluster.signal_node(edge, signal.SIGCONT)
        assert downloads["/finished"].finish_download() == "ok"
        assert wait_until(lambda: is_deleted("/finished"), 40), "the content stays 40 s after its last response"
        require_condition(IS_CONTROL or len(cluster.list_pids(origin)) == 2, "the replaced process has exited")
        assert downloads["/running"].finish_download() == "ok"
        assert wait_until(lambda: is_deleted("/running"), 40), "the content stays 40 s after its last response"
