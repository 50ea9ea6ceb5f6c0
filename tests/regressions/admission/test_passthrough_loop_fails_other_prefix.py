"""ADM-3: one address that loops on passthrough makes uv's installs from another prefix fail with 503.

Trigger: curl downloads a file with TLS 1.3 again and again. Once it is refused, 43 installs of a 26 MiB wheel follow.
Expected: all succeed, as they do without the loop (--control). Got: about 12, because the loop had 8/9 of the budget.
Except in the manual case, sizes and rates are a sixteenth of these and of the defaults.
"""

import concurrent.futures
import shutil
import subprocess

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.repositories import WHEEL_PATH, create_wheel, install_wheel
from regressions.support.waiting import measure_wait_time

INSTALL_COUNT = 43


def check_installs(divisor):
    settings = [
        f"admission.passthrough_burst={6 * 1024 // divisor}MiB",
        f"admission.passthrough_base_rate={1024 // divisor}KiB",
    ]
    with Cluster(origin_settings=settings) as cluster:
        files = {WHEEL_PATH: create_wheel(1, 26 * MIB // divisor), "image": create_content(2, 16 * MIB // divisor)}
        cluster.publish_files(files)
        url = f"https://localhost:{cluster.edges[0]['port']}"
        if not IS_CONTROL:
            command = ["curl", "--silent", "--ipv4", "--noproxy", "*", "--tlsv1.3", "--interface", "127.1.0.1"]
            command += ["--cacert", cluster.ca_certificate, f"{url}/image?[1-100000000]"]
            cluster.children.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            measure_wait_time(lambda: cluster.sum_metrics(cluster.origins[0], "refusals_total.*passthrough"), 200)

        def run_install(index):
            result = install_wheel(cluster, url, cluster.directory / f"target-{index}")
            shutil.rmtree(cluster.directory / f"target-{index}", ignore_errors=True)
            return result

        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            results = list(executor.map(run_install, range(INSTALL_COUNT)))
    failures = [result.output for result in results if result.returncode]
    assert not failures, f"{len(failures)} of {INSTALL_COUNT} installs failed: {failures[0]}"


@pytest.mark.bug("H170")
def test_passthrough_loop_fails_other_prefix():
    check_installs(16)


@pytest.mark.manual
@pytest.mark.bug("H170")
def test_passthrough_loop_fails_other_prefix_at_full_size():
    check_installs(1)
