"""AVL-4, AVL-6: an outage that ends well within `relay.link_timeout` still cuts a download that cannot move.

Trigger: the origin's link port drops all packets for 30 s during a `passthrough` download, with a
`relay.link_timeout` and `http.send_timeout` of 45 s. With the defaults of 5 minutes, an outage of 4 minutes has the same effect.
Expected: the download continues after the outage.
Got: TCP's next retransmission on the old link is due after the timeout, so the edge closes the download
although the origin has been reachable for 15 s.
`--control` shortens the outage to 15 s. Needs `nft`.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.record_client import RecordClient


@pytest.mark.bug("H21")
def test_outage_within_link_timeout_cuts_download():
    CONTENT = create_content("file", 20 * MIB)

    def read_body(client):
        body = bytearray()
        while data := client.read_plaintext(min(50_000, len(CONTENT) - len(body))):
            body += data
            time.sleep(0.05)
        return body

    with (
        Cluster(origin_settings=["http.send_timeout=45s"], edge_settings=["relay.link_timeout=45s"]) as cluster,
        ThreadPoolExecutor(1) as executor,
    ):
        cluster.publish_files({"/file": CONTENT})
        client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], None, 64 * KIB)
        client.socket.sendall(client.seal_request("/file"))
        require_condition(client.read_head()[0] == 200, "/file is not served")
        client.socket.settimeout(120)
        future = executor.submit(read_body, client)
        time.sleep(6)
        port = cluster.origins[0]["link_address"].rsplit(":", 1)[1]
        rules = f"tcp dport {port} drop; tcp sport {port} drop;"
        subprocess.run(
            ["nft", f"table ip outage {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True
        )
        time.sleep(15 if IS_CONTROL else 30)
        subprocess.run(["nft", "delete table ip outage"], check=True)
        end_time = time.monotonic()
        body, delay = future.result(), time.monotonic() - end_time
    assert body == CONTENT, (
        f"the download ended {delay:.0f} s after the outage's end with {len(body)} of {len(CONTENT)} bytes"
    )
