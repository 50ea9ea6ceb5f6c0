"""TRF-3, DIG-2: each resumption of `splitkey get` is charged as the whole file.

A client with a quota of 100 MB downloads one file of 30 MB, and its connection is cut four times after 6 MB. Every resumption
repeats the request without a range, so the origin charges 30 MB again. The fourth gets 403, and `get` deletes what it has and
exits with 7 after 24 MB. The client is then refused until 00:00 UTC. wget finishes with the same cuts. The control has no cut.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import BINARY, create_content
from regressions.support.commands import run_checked
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("H648", xfail=True)
def test_get_resumptions_use_up_quota(cluster):
    content, output_path = create_content(1, 30_000_000), cluster.directory / "live.iso"
    cluster.publish_files({"iso/live.iso": content})
    rules_path = cluster.directory / "rules.toml"
    rules_path.write_text('[[rule]]\nname = "images"\naction = "limit"\npaths = ["/iso"]\nbytes_per_day = "100 MB"\n')
    run_checked(cluster, "rules", rules_path)
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    # The requested ranges of a client that resumes at its offset add up to 90 MB.
    proxy.schedule_cuts(6_000_000, cut_count=0 if IS_CONTROL else 4)
    url = f"https://localhost:{proxy.port}/iso/live.iso"
    result = run_program(BINARY, "get", url, "--output", output_path, "--cacert", cluster.ca_certificate)
    assert result.returncode == 0, result.output
    is_complete = output_path.read_bytes() == content
    assert is_complete
