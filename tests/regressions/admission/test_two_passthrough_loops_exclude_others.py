"""ADM-3: two prefixes that loop on passthrough leave all others 5% of the budget.

Expected: a third prefix can download a sixth of the burst. --control has one loop. Sizes and rates are a sixteenth of the defaults.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, DeployedCluster, create_content
from regressions.support.programs import run_text_program

SETTINGS = ["admission.passthrough_burst=384MiB", "admission.passthrough_base_rate=64KiB"]
DOWNLOAD_COUNT = 64


@pytest.mark.bug("H170", xfail=True)
def test_two_passthrough_loops_exclude_others():
    with DeployedCluster(origin_settings=SETTINGS) as cluster:
        cluster.publish_files({"wheel": create_content(1, MIB)})
        url = f"https://localhost:{cluster.edges[0]['port']}/wheel"
        command = ["curl", "--silent", "--fail", "--fail-early", "--ipv4", "--noproxy", "*", "--tlsv1.3"]
        command += ["--cacert", cluster.ca_certificate, "--output", "/dev/null", "--max-time", "10"]
        for address in ["127.1.0.1"] if IS_CONTROL else ["127.1.0.1", "127.2.0.1"]:
            result = run_text_program(*command, "--interface", address, f"{url}?[1-1000]")
            require_condition(result.returncode != 0, f"{address} was never refused")
        result = run_text_program(*command, "--interface", "127.3.0.1", f"{url}?[1-{DOWNLOAD_COUNT}]")
    assert result.returncode == 0, "the third prefix was refused"
