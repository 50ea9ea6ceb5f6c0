"""AVL-2, DIG-1: with healthy nodes, a publish cuts a download through `proxy` that reads steadily at 10 kB/s. Takes 160 s.

The local socket buffers hold over 120 s of data, so the edge times out the proxy's connection, and the resumption finds another version.
Expected: the download completes, as it does directly at the edge. --control publishes nothing.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import start_splitkey_proxy


@pytest.mark.bug("H34")
def test_publish_cuts_slow_proxy_download():
    content = create_content(1, 60 * MIB)

    def download_slowly(*arguments):
        process = subprocess.Popen(["curl", "-sS", *arguments], stdout=subprocess.PIPE)
        received, end_time = bytearray(), time.monotonic() + 155
        while time.monotonic() < end_time:
            received += process.stdout.read(1000)
            time.sleep(0.1)
        received += process.stdout.read()
        return (
            "ok"
            if process.wait() == 0 and received == content
            else f"exit {process.returncode} after {len(received)} of {len(content)} bytes"
        )

    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.publish_files({"image": content})
        site = f"localhost:{cluster.edges[0]['port']}"
        direct = executor.submit(download_slowly, "--cacert", cluster.ca_certificate, f"https://{site}/image")
        proxied = executor.submit(download_slowly, f"http://127.0.0.1:{start_splitkey_proxy(cluster, site)}/image")
        time.sleep(5)
        if not IS_CONTROL:
            cluster.publish_files({"image": b"new"})
        require_condition(direct.result() == "ok", f"the direct download failed: {direct.result()}")
    assert proxied.result() == "ok", f"direct: ok; through the proxy: {proxied.result()}"
