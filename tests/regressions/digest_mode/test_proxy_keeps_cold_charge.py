"""ADM-2: an idle origin refuses one sequential client of `splitkey proxy`, because finished responses stay charged.

Trigger: `admission.uplink_megabits_per_second = 100`. One client downloads 12 new packages of 6 MB through
`splitkey proxy`, one at a time, with pauses. No fault and no other client.
Expected: no refusal, as with release 0.3.0.
Got: 503 from the origin. A cold response is charged until its connection has drained the body. In digest mode the body
never passes that connection, so the charge lasts 5 s, long after the download has ended.
--control downloads the same files in `split` mode.
"""

import http.client
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("B29")
def test_proxy_keeps_cold_charge():
    files = {f"/{index}.deb": create_content(index, 6_000_000) for index in range(12)}

    with Cluster(origin_settings=["admission.uplink_megabits_per_second=100"]) as cluster:
        cluster.publish_files(files)
        edge, durations = cluster.edges[0], []
        site = f"localhost:{edge['port']}"
        if IS_CONTROL:
            connection = http.client.HTTPSConnection(site, context=cluster.tls_context)
        else:
            connection = http.client.HTTPConnection("127.0.0.1", start_splitkey_proxy(cluster, site))
        for path, content in files.items():
            start_time = time.monotonic()
            connection.request("GET", path if IS_CONTROL else f"http://{site}{path}")
            response = connection.getresponse()
            require_condition(response.read() == content, f"{path} gave status {response.status}")
            durations.append(round(time.monotonic() - start_time, 1))
            time.sleep(0.3)
        refusals = cluster.get_metrics(cluster.origins[0], "refusals_total")
    assert not refusals, f"the downloads took {durations} s; refusals: {refusals}"
