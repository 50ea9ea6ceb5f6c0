"""AVL-9, AVL-10: an origin without free file descriptors answers 200 and then cuts each download, and keeps its clients.

Two other origins have the content and are idle, but the origin does not read from them, and the edge neither moves the downloads
nor leaves the origin. So each retry is cut too. --control leaves the limit of open files as it is.
"""

import collections
import http.client
import resource
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, find_serving_origin
from regressions.support.http_client import SlowDownload, fetch_path

ATTEMPT_COUNT = 12


def fetch_package(cluster, path, content):
    time.sleep(1)
    try:
        status, _, body = fetch_path(cluster, path, timeout=10)
    except (OSError, http.client.IncompleteRead) as error:
        return type(error).__name__
    return "ok" if body == content else status


@pytest.mark.bug("H627")
def test_origin_without_file_descriptors_cuts_downloads():
    with Cluster(origin_count=3, origin_settings=["concentrate_load=true"]) as cluster:
        files = {f"/package-{index}": create_content(index, 12 * MIB) for index in range(ATTEMPT_COUNT)}
        first_content = create_content("first", 12 * MIB)
        cluster.publish_files(files | {"/first": first_content})
        # An origin keeps the files open that it has sent to the others.
        for origin in cluster.origins:
            require_condition(cluster.restart_node(origin).returncode == 0, "the origin restarts")
        time.sleep(6)
        download = SlowDownload(cluster, cluster.edges[0], "/first", first_content)
        home = find_serving_origin(cluster)
        require_condition(download.finish_download() == "ok", "the edge serves a first download")
        pid = cluster.list_pids(home)[0]
        limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        if not IS_CONTROL:
            resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
        outcomes = collections.Counter(fetch_package(cluster, path, content) for path, content in files.items())
        resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
        print("outcomes:", dict(outcomes))
        # A 503 is a proper refusal.
        assert set(outcomes) <= {"ok", 503}, outcomes
        assert outcomes["ok"] >= ATTEMPT_COUNT // 2, f"the edge has not left the origin: {outcomes}"
