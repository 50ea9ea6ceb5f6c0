"""HTTP-4 (B24): `wget -N -c` fails on a complete, current copy of a listing of over 60 KiB.

Expected: exit 0. Got: 412 and exit 8. `--control` has a short listing.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.programs import run_program


@pytest.mark.bug("B24")
def test_wget_timestamping_fails_at_long_listing(cluster):
    cluster.publish_files({f"pool/package-{index:04}.deb": b"" for index in range(10 if IS_CONTROL else 2000)})
    time.sleep(3)
    url = f"https://localhost:{cluster.edges[0]['port']}/pool/"
    command = ["wget", "-N", "-c", "--no-proxy", "--ca-certificate", cluster.ca_certificate, url]
    exit_codes = [run_program(*command, cwd=cluster.directory).returncode for _ in range(2)]
    assert exit_codes == [0, 0], f"wget -N -c exit codes {exit_codes}"
