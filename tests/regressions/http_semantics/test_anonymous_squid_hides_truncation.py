"""P4, HTTP-3: behind a squid that does not name itself, `curl --http1.0` exits 0 with a prefix after a cut.

Trigger: curl has its own `User-Agent`, so squid's request resembles Java's (--etag: it has `--etag-compare` without a saved tag,
and fetches a listing). squid gets chunks, which it can pass to an HTTP/1.0 client only without any length.
Expected, as in release 0.3.0: curl fails. With --control, curl has neither option.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, create_content
from regressions.support.programs import ANONYMOUS_DIRECTIVES, run_program, run_squid
from regressions.support.tcp_proxies import TruncatingProxy

HAS_ETAG = "--etag" in ARGUMENTS
OPTIONS = ["--etag-compare", "etag", "--etag-save", "etag"] if HAS_ETAG else ["--user-agent", "mirror-job"]


@pytest.mark.bug("W72")
@pytest.mark.bug("W72", "--etag")
def test_anonymous_squid_hides_truncation():
    with Cluster() as cluster:
        cluster.publish_files(
            {"image": create_content(0, 900_000), **{f"pool/{index:060}": b"1" for index in range(4000)}}
        )
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        cluster.edges[0]["port"] = proxy.port
        proxy.schedule_cuts(200_000, before_cut=lambda: time.sleep(0.3))
        with run_squid(cluster, ANONYMOUS_DIRECTIVES) as port:
            command = ["curl", "--http1.0", "-fso", "copy", "--noproxy", "", "--proxy", f"http://127.0.0.1:{port}"]
            url = f"http://localhost:{proxy.port}/{'pool/' if HAS_ETAG else 'image'}"
            result = run_program(*command, *OPTIONS * (not IS_CONTROL), url, cwd=cluster.directory)
        size = (cluster.directory / "copy").stat().st_size
    require_condition(size < 200_000, "the download was not cut")
    assert result.returncode != 0, f"curl exited {result.returncode} with a prefix of {size} bytes"
