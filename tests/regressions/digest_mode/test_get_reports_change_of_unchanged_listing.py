"""DIG-2, DIG-3: after one cut, `splitkey get` reports an unchanged directory listing as changed (exit 6) and does not resume.

Trigger: `splitkey get URL/pool/ --output -`, with the connection cut once inside the listing. Nothing is published meanwhile.
Expected: exit 0 with the whole listing, or exit 5 (network). Got: exit 6, "the server no longer offers the version".

`--control` leaves the connection whole.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("B17")
def test_get_reports_change_of_unchanged_listing(cluster):
    cluster.publish_files({f"pool/package-{index:05}.deb": b"content" for index in range(3000)})
    proxy = TruncatingProxy(cluster.edges[0]["port"])

    def get_listing():
        return run_program(
            BINARY,
            "get",
            f"https://localhost:{proxy.port}/pool/",
            "--output",
            "-",
            "--cacert",
            cluster.ca_certificate,
            "--edge",
            f"127.0.0.1:{proxy.port}",
        )

    listing = get_listing().stdout
    proxy.schedule_cuts(len(listing) // 2, 0 if IS_CONTROL else 1)
    result = get_listing()
    require_condition(
        proxy.cut_count == 0 and listing and get_listing().stdout == listing,
        "the cut did not happen, or the listing changed",
    )
    assert (result.returncode, result.stdout) == (0, listing) or (result.returncode == 5 and not IS_CONTROL), (
        f"get exited {result.returncode} with {len(result.stdout)} of {len(listing)} bytes of an unchanged listing {result.stderr.decode().strip()}"
    )
