"""AVL-4: a download that cannot move is cut if the edge has no route to its origin for about half a minute.

Trigger: default settings. For 45 s the kernel has no route to or from the origin's link port, as while an interface is down
or a route is withdrawn. A `passthrough` download is in progress.
Expected: it waits (up to 5 min) and completes, as in release 0.3.0.
Got: TCP_RTO_MAX_MS shortens TCP's 15 probes to about 25 s, after which the kernel aborts the link despite TCP_USER_TIMEOUT.
`--control` has no outage. `--split` uses a `split` download.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.http_client import SlowDownload
from regressions.support.record_client import RecordClient


def change_rule(arguments):
    subprocess.run(["ip", "rule", *arguments.split()], check=True)


@pytest.mark.bug("H50")
def test_route_loss_cuts_download():
    CONTENT = create_content("file", 40 * MIB)

    def read_body(client):
        body = bytearray()
        try:
            while data := client.read_plaintext(min(50_000, len(CONTENT) - len(body))):
                body += data
                time.sleep(0.05 if len(body) < 15 * MIB else 0)
        except OSError as error:
            return f"{error!r} at {len(body)}"
        return "ok" if body == CONTENT else f"cut at {len(body)}"

    change_rule("add priority 100 lookup local")
    change_rule("delete priority 0")
    with Cluster() as cluster, ThreadPoolExecutor(1) as executor:
        cluster.publish_files({"/file": CONTENT})
        if "--split" in ARGUMENTS:
            finish_download = SlowDownload(cluster, cluster.edges[0], "/file", CONTENT).finish_download
        else:
            client = RecordClient(cluster.ca_certificate, cluster.edges[0]["port"], None, 64 * KIB)
            client.socket.sendall(client.seal_request("/file"))
            require_condition(client.read_head()[0] == 200, "/file is not served")
            client.socket.settimeout(120)
            finish_download = executor.submit(read_body, client).result
        time.sleep(6)
        if not IS_CONTROL:
            port = cluster.origins[0]["link_address"].rsplit(":", 1)[1]
            rules = [f"priority 10 ipproto tcp {side} {port} unreachable" for side in ("sport", "dport")]
            for rule in rules:
                change_rule(f"add {rule}")
            time.sleep(45)
            for rule in rules:
                change_rule(f"delete {rule}")
        outcome = finish_download()
    assert outcome == "ok", f"the download's outcome is {outcome!r}"
