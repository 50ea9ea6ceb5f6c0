"""AVL-1, narrowed by EXC-34 only for one or two origins: a restart in place loses no download.

Trigger: `splitkey restart` of each of 3 origins in turn, while 12 wget processes each fetch 4 files of 2 MB over one
connection at 400 kB/s. `--control` leaves the restarts out.
Expected: every wget exits with 0. The replaced process may close a connection between responses, since wget then repeats the request.
Got: it keeps the connection after the response in progress, and answers the next request with 503 (no_quorum). wget exits with 8.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy

CLIENT_COUNT = 12


@pytest.mark.manual
def test_origin_restart_refuses_next_request():
    files = {f"package-{index}": create_content(index, 2_000_000) for index in range(4)}
    with Cluster(origin_count=3) as cluster, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        cluster.publish_files(files)
        proxy = CuttingProxy(cluster.edges[0]["port"])
        proxy.set_fault(bytes_per_second=400_000)
        urls = [f"https://localhost:{proxy.port}/{name}" for name in files]

        def run_wget(index):
            time.sleep(0.25 * index)
            return run_text_program(
                "wget",
                "--no-proxy",
                "--no-verbose",
                "--ca-certificate",
                cluster.ca_certificate,
                "--directory-prefix",
                cluster.directory / f"client-{index}",
                *urls,
            )

        futures = [executor.submit(run_wget, index) for index in range(CLIENT_COUNT)]
        time.sleep(3)
        for origin in [] if IS_CONTROL else cluster.origins:
            result = cluster.restart_node(origin)
            require_condition(result.returncode == 0, result.output)
        failures = [result for result in (future.result() for future in futures) if result.returncode]
    for result in failures:
        print(f"exit code {result.returncode}:", [line for line in result.stdout.splitlines() if "ERROR" in line])
    assert not failures, f"{len(failures)} of {CLIENT_COUNT} wget processes failed"
