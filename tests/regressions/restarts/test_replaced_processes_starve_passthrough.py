"""ADM-2, ADM-3: while replaced processes send passthrough bodies, the current one admits others and stalls them.

Trigger: the origin (cap 100 Mbit/s) is restarted in place four times (`--restarts`), each time during a passthrough download.
Those clients then read at full speed, and a client without a CBC suite requests 1 MiB.
Expected, as in release 0.3.0: the file within 15 s, or 503 at once.
Got: 200 and then almost no progress while those downloads last. The replaced processes send first and are charged afterwards, so the
successor's bucket for bodies stays below zero.
--control omits the restarts.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, get_option, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.http_client import start_passthrough_download
from regressions.support.programs import run_program


@pytest.mark.bug("H76")
def test_replaced_processes_starve_passthrough():
    CONTENT = create_content(1, MIB) * 200
    with Cluster(origin_settings=["admission.uplink_megabits_per_second=100"]) as cluster:
        cluster.publish_files({"image": CONTENT, "package": create_content(2, MIB)})
        downloads = []
        for _ in range(get_option("--restarts", 4)):
            downloads.append(start_passthrough_download(cluster, "/image", CONTENT))
            if not IS_CONTROL:
                result = cluster.restart_node(cluster.origins[0])
                require_condition(result.returncode == 0, result.output)
            time.sleep(1)
        for download in downloads:
            download.bytes_per_second = 0
        time.sleep(3)
        command = ["curl", "-s", "--tlsv1.3", "--max-time", 15, "--cacert", cluster.ca_certificate, "-o", "/dev/null"]
        command += ["-w", "status %{http_code} and %{size_download} bytes after %{time_total} s"]
        result = run_program(*command, f"https://localhost:{cluster.edges[0]['port']}/package")
    assert result.returncode == 0, f"curl exited with {result.returncode}, {result.output}"
