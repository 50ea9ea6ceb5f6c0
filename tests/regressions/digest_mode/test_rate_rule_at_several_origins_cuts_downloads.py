"""TRF-3, DIG-5: `splitkey proxy` cuts downloads that several origins have admitted at once under a `bytes_per_second` rule.

Origins share their counts five times a second, so each admits its part of a burst up to a wait of 5 s. The downloads then wait
for more than the proxy's 8 s between slices, and their resumptions get 429. The edge spreads its connections over three
origins, as it does under load. The control has one origin.
"""

import contextlib
import http.client
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import DeployedCluster, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import start_splitkey_proxy

DOWNLOAD_COUNT = 24


def is_download_cut(port):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=200)) as connection:
        try:
            connection.request("GET", "/package")
            connection.getresponse().read()
        except ConnectionResetError:
            return True
    return False


@pytest.mark.manual
@pytest.mark.bug("H1492", xfail=True, strict=False)
def test_rate_rule_at_several_origins_cuts_downloads():
    with DeployedCluster(1 if IS_CONTROL else 3, origin_settings=["concentrate_load=false"]) as cluster:
        cluster.publish_files({"package": create_content(1, 120_000)})
        rules_path = cluster.directory / "rules.toml"
        rules_path.write_text('[[rule]]\nname = "cap"\naction = "limit"\nbytes_per_second = "20 kB"\n')
        run_checked(cluster, "rules", rules_path)
        port = start_splitkey_proxy(cluster, "--edge", cluster.edges[0]["https_address"], "localhost")
        with ThreadPoolExecutor(DOWNLOAD_COUNT) as executor:
            cut_count = sum(executor.map(is_download_cut, [port] * DOWNLOAD_COUNT))
    assert cut_count == 0, f"{cut_count} of {DOWNLOAD_COUNT} downloads were reset after their 200"
