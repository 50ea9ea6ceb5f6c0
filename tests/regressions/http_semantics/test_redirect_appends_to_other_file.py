"""P1, HTTP-7 (W68): `wget -c --trust-server-names` appends a redirect's target to another URL's file, and exits 0.

Trigger: the directory has `SHA256SUMS` from /a, and /b/SHA256SUMS has always redirected to /b/SHA256SUMS-2.
Expected, as in release 0.3.0: that file is unchanged, and `SHA256SUMS-2` is saved. --control leaves out `-c`.
With --moved, /b/SHA256SUMS served that content itself before it became a redirect.
--accept-refusal also accepts a failure that leaves the first file unchanged.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program

EXPECTED_FILES = {"SHA256SUMS": b"aaaa", "SHA256SUMS-2": b"bbbbbbbb"}


@pytest.mark.bug("B83", "--moved", xfail=True)
@pytest.mark.bug("W76")
@pytest.mark.bug("W76", "--moved", "--accept-refusal")
def test_redirect_appends_to_other_file():
    with Cluster() as cluster:
        cluster.publish_files({"a/SHA256SUMS": b"aaaa", "b/SHA256SUMS-2": b"bbbbbbbb"})
        if "--moved" in ARGUMENTS:
            cluster.publish_files({"b/SHA256SUMS": b"bbbbbbbb"})
        apply_settings(cluster, '[[location]]\npath = "/b/SHA256SUMS"\nredirect = "/b/SHA256SUMS-2"\n')
        output_directory = cluster.directory / "output"
        urls = [f"https://localhost:{cluster.edges[0]['port']}/{name}/SHA256SUMS" for name in "ab"]
        command = ["wget", "--trust-server-names", "--ca-certificate", cluster.ca_certificate, "--no-proxy"]
        result = run_program(*command, *["-c"] * (not IS_CONTROL), "-P", output_directory, *urls)
        saved = {path.name: path.read_bytes() for path in output_directory.iterdir()}
    is_refused = result.returncode != 0 and saved == {"SHA256SUMS": b"aaaa"}
    assert saved == EXPECTED_FILES or (is_refused and "--accept-refusal" in ARGUMENTS), (
        f"wget exited {result.returncode} with {saved}"
    )
