"""HTTP-4, HTTP-12: `wget -N -c` fails on a complete, current copy of a file that was once replaced.

Expected: exit 0 and no transfer, as from 0.3.0. Got: 412 and exit 8 on every run. `--control` never replaces the file.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import run_program


@pytest.mark.bug("B24")
def test_wget_timestamping_continue_gets_412():
    with Cluster() as cluster:
        for version in [2] if IS_CONTROL else [1, 2]:
            cluster.publish_files({"image.iso": create_content(version, 500_000)})
        time.sleep(3)
        url = f"https://localhost:{cluster.edges[0]['port']}/image.iso"
        command = ["wget", "-N", "-c", "--no-proxy", "--ca-certificate", cluster.ca_certificate, url]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
        require_condition(
            (cluster.directory / "image.iso").read_bytes() == create_content(2, 500_000), results[0].output
        )
    print(results[-1].output)
    exit_codes = [result.returncode for result in results]
    assert exit_codes == [0, 0, 0], f"wget -N -c exit codes {exit_codes}"
