"""DIG-11: a full proxy takes a slow reader for a paused one, and resets it for another address's request.

A reader's kernel reopens its window only when a large part of its buffer is free, so at 5 kB/s the proxy sends nothing for over
10 s. The control reads at 500 kB/s.
"""

import time

import pytest

from regressions.digest_mode.test_shared_proxy import start_proxy
from regressions.digest_mode.test_two_machines_hold_all_connections import has_response, send_request
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content

BYTES_PER_SECOND, DURATION_SECONDS = 500_000 if IS_CONTROL else 5000, 45


@pytest.mark.manual
@pytest.mark.bug("H1493", xfail=True, strict=False)
def test_full_proxy_resets_slow_reader(deployed_cluster):
    deployed_cluster.publish_files({"image": create_content(2, 32 * MIB)})
    port = start_proxy(deployed_cluster, "max_connections = 4")
    downloads = [send_request(port, address, "/image") for address in ["127.0.0.2"] * 3 + ["127.0.0.3"]]
    require_condition(all(has_response(download, 30) for download in downloads), "a download did not start")
    with send_request(port, "127.0.0.4", "/hello.txt"):
        for _ in range(10 * DURATION_SECONDS):
            try:
                for download in downloads:
                    download.recv(BYTES_PER_SECOND // 10)
            except ConnectionResetError:
                pytest.fail((deployed_cluster.directory / "proxy.log").read_text())
            time.sleep(0.1)
