"""TRF-5, TRF-4: the parts of a moved chunked download add up to more than its body.

Trigger: Python's http.client, which gets chunked framing, reads a file slowly while its origin restarts in place.
Expected: the sent bytes of the `finished` log's lines add up to the file's size, as they do without a move.
Got: the origin that takes over counts the chunk framing too: 7 bytes, and about 15 more for each part of a multipart body.
--control has no restart.
"""

import http.client
import re
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content, find_serving_origin
from regressions.support.commands import crash_and_start_origins, run_checked
from regressions.support.waiting import wait_until


@pytest.mark.bug("B636", xfail=True)
def test_moved_chunked_download_counts_framing():
    with Cluster(origin_count=3, origin_settings=("concentrate_load=true",)) as cluster:
        paths = [cluster.directory / f"{origin['name']}.access" for origin in cluster.origins]
        for origin, path in zip(cluster.origins, paths):
            cluster.edit_config(origin, r"\Z", f'\n[access_log]\npath = "{path}"\nformat = "finished"\n')
        crash_and_start_origins(cluster)
        cluster.wait_until_ready(cluster.edges[0])
        content = create_content(1, 130 * MIB)
        cluster.publish_files({"image.iso": content})
        connection = http.client.HTTPSConnection("localhost", cluster.edges[0]["port"], context=cluster.tls_context)
        connection.request("GET", "/image.iso")
        response = connection.getresponse()
        require_condition(response.status == 200 and response.chunked, "the response is not a chunked 200")
        body = response.read(64 * KIB)
        time.sleep(2)
        if not IS_CONTROL:
            run_checked(cluster, "restart", config=find_serving_origin(cluster)["config"])
            time.sleep(5)
        require_condition(body + response.read() == content, "the download failed")
        connection.close()

        def list_sent_bytes():
            text = "".join(path.read_text() for path in paths)
            return [int(length) for length in re.findall(r'"GET /image.iso HTTP/1.1" 200 (\d+) ', text)]

        require_condition(wait_until(lambda: sum(list_sent_bytes()) >= len(content), 20), list_sent_bytes())
        require_condition(IS_CONTROL or len(list_sent_bytes()) > 1, "the download did not move")
        assert sum(list_sent_bytes()) == len(content), list_sent_bytes()
