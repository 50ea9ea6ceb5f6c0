"""PUB-15: taken-down content stays on an origin long after its last digest download.

Trigger: a file is downloaded through `splitkey proxy`, and then taken down.
Got: the manifest's lease kept it for 3 minutes. --control omits the download.
"""

import http.client

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_checked
from regressions.support.disks import get_blob_path
from regressions.support.programs import start_splitkey_proxy
from regressions.support.waiting import wait_until


@pytest.mark.bug("U8")
def test_finished_download_delays_takedown(cluster):
    (origin,), (edge,), content = cluster.origins, cluster.edges, create_content("leaked", 5 * MIB)
    cluster.publish_files({"leaked": content})
    port = start_splitkey_proxy(cluster, f"https://localhost:{edge['port']}", "--edge", edge["https_address"])
    if not IS_CONTROL:
        client = http.client.HTTPConnection("127.0.0.1", port, timeout=60)
        client.request("GET", "/leaked")
        require_condition(client.getresponse().read() == content, "the download has failed")
    run_checked(cluster, "takedown", "/leaked")
    assert wait_until(lambda: not get_blob_path(origin, content).exists(), 60), "the content stays for 60 s"
