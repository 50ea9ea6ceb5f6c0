"""Known bug K24 (within AVL-6's 2 minutes): a download that cannot move stays stalled long after an outage has ended.

Trigger: the origin's link port drops all packets for 30 s during a `passthrough` download.
Expected: the download continues within 10 s of the outage's end, as new connections do.
Got: it waits for TCP's next retransmission on the old link, about 25 s later.
`--control` omits the outage. Needs `unshare`, `ip` and `nft`, and runs in a network namespace of its own.
"""

import subprocess
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.record_client import RecordClient


@pytest.mark.bug("H21")
def test_download_waits_for_tcp_backoff():
    read_times = []

    def read_body(client):
        while client.read_plaintext(50_000):
            read_times.append(time.monotonic())
            time.sleep(0.05)

    with Cluster() as cluster:
        cluster.publish_files({"/file": create_content("file", 60 * MIB)})
        client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], None, 64 * KIB)
        client.socket.sendall(client.seal_request("/file"))
        require_condition(client.read_head()[0] == 200, "/file is not served")
        client.socket.settimeout(120)
        threading.Thread(target=read_body, args=(client,), daemon=True).start()
        time.sleep(6)
        port = cluster.origins[0]["link_address"].rsplit(":", 1)[1]
        rules = "" if IS_CONTROL else f"tcp dport {port} drop; tcp sport {port} drop;"
        subprocess.run(
            ["nft", f"table ip outage {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"], check=True
        )
        time.sleep(30)
        subprocess.run(["nft", "delete table ip outage"], check=True)
        end_time = time.monotonic()
        while read_times[-1] < end_time and time.monotonic() < end_time + 60:
            time.sleep(0.05)
        delay = time.monotonic() - end_time
    assert delay < 10, (
        f"the download got its next byte {delay:.1f} s after the outage's end"
        if delay < 60
        else "the download did not continue within 60 s"
    )
