"""TRF-3: each resumption of a multipart response of `splitkey proxy` is charged as the whole response.

A client with a quota of 100 MB requests ten ranges of 3 MB, and the proxy's connection is cut four times after 6 MB. The
remaining ranges of all five requests add up to about 90 MB. The control has no cut.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import create_content
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy

pytestmark = pytest.mark.usefixtures("single_utc_day")


@pytest.mark.bug("B1381", xfail=True)
def test_multipart_resumptions_use_up_quota(deployed_cluster):
    cluster = deployed_cluster
    cluster.publish_files({"image": create_content(1, 32_000_000)})
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "images"\naction = "limit"\nbytes_per_day = "100 MB"\n')
    run_checked(cluster, "rules", rules_path)
    link = TruncatingProxy(cluster.edges[0]["port"])
    link.schedule_cuts(6_000_000, cut_count=0 if IS_CONTROL else 4)
    port = start_splitkey_proxy(cluster, "--edge", f"127.0.0.1:{link.port}", "localhost")
    ranges = ",".join(f"{start}-{start + 2_999_999}" for start in range(0, 32_000_000, 3_200_000))
    options = ["-fsS", "--noproxy", "*", "-o", "/dev/null", "-A", "range-reader", "-r", ranges]
    result = run_program("curl", *options, f"http://127.0.0.1:{port}/image")
    assert result.returncode == 0, result.output
