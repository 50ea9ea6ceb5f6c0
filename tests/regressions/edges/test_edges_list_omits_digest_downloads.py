"""DNS-7: `edges list` shows 0 connections for a drained edge that is still sending digest-mode downloads.

Trigger: `splitkey get` downloads slowly through an edge, which the site then drains. The command says "It finishes its
downloads; `splitkey edges list` counts them".
Expected: `CONNECTIONS` is at least 1 until the download ends, so that the operator does not switch the machine off.
Got: 0 from `http.idle_timeout` on (75 s; 4 s here). The column has the origins' connections, and the origin closes the
one that brought the manifest, while the client reads the content from the edge alone.
--control downloads in `split` mode.
"""

import json
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, log_line, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.commands import run_checked


@pytest.mark.bug("B629", xfail=True)
def test_edges_list_omits_digest_downloads():
    idle_seconds = get_option("--idle-seconds", 4)
    with Cluster(origin_settings=(f"http.idle_timeout={idle_seconds}s",)) as cluster:
        edge, content = cluster.edges[0], create_content("image", 96 * MIB)
        cluster.publish_files({"image": content})
        program = ["curl", "--silent"] if IS_CONTROL else [cluster.program, "get", "--quiet", "--retries", "0"]
        url = f"https://localhost:{edge['port']}/image"
        command = [*program, "--cacert", cluster.ca_certificate, "-o", "-", url]
        client = subprocess.Popen(command, stdout=subprocess.PIPE)
        cluster.children.append(client)
        received, counts = bytearray(client.stdout.read(KIB)), []
        run_checked(cluster, "edges drain", edge["name"])
        deadline = time.monotonic() + idle_seconds + 8
        while time.monotonic() < deadline:
            received += client.stdout.read(MIB // 4)
            time.sleep(0.5)
            counts.append(json.loads(cluster.run_command("edges list", "--json").stdout)[0]["open_connections"])
        sent_bytes = cluster.sum_metrics(edge, "edge_sent_bytes_total")
        received += client.stdout.read()
        require_condition((client.wait(), received) == (0, content), "the download failed")
        require_condition(sent_bytes < len(content), "the edge had sent the whole file")
        log_line(f"open_connections was {counts}, and the edge had sent {sent_bytes:.0f} of {len(content)} bytes")
        assert min(counts) >= 1, f"during the download, open_connections was {counts}"
