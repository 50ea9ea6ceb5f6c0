"""P1, P4: after one cut, Ruby's `URI.open` succeeds with the prefix followed by the whole file.

Net::HTTP repeats the request by itself and passes both bodies to the same block. http.md and EXC-3 do not list this client.
Trigger: the connection closes once, 1 MiB into a file of 4 MiB. Expected: a failure or the file. Got: exit 0 with 5 MiB.

`--control` leaves the connection whole. Needs ruby (seen with Debian 12's 3.1.2).
"""

import os

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W17", xfail=True)
def test_ruby_open_uri_duplicates_prefix_after_cut():
    with Cluster() as cluster:
        content = create_content(1, 4 * MIB)
        cluster.publish_files({"image.iso": content})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        proxy.schedule_cuts(MIB, 0 if IS_CONTROL else 1)
        result = run_program(
            "ruby",
            "-ropen-uri",
            "-e",
            "IO.copy_stream(URI.open(ARGV[0]), $stdout)",
            f"https://localhost:{proxy.port}/image.iso",
            env={**os.environ, "SSL_CERT_FILE": cluster.ca_certificate},
        )
    assert result.stdout == content or (result.returncode != 0 and not IS_CONTROL), (
        f"ruby exited {result.returncode} with {len(result.stdout)} bytes for a file of {len(content)}"
    )
