"""HTTP-7, P4 (W68): `wget -r -c` exits 0 with another directory's files, if its page has moved.

Trigger: /downloads.html once was a file, and redirects to /v2/downloads.html, which has the same bytes. A first run
is cut in the page. The rerun's range gets 206 in place of the redirect, so wget resolves relative links against /.
Expected, as in release 0.3.0: v2/image. With --control, /downloads.html has never been a file.
With --complete-page, the cut is in v2/image, and the page's range gets 416. Release 0.3.0 fails that too (W75).
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy

PAGE = b'<a href="image">image</a>' + b"<p>Release notes</p>" * 5000


@pytest.mark.bug("W78")
def test_moved_page_has_wrong_base_url(cluster):
    CONTENT = create_content(0, 900_000)

    cluster.publish_files({"image": b"version 1", "v2/downloads.html": PAGE, "v2/image": CONTENT})
    if not IS_CONTROL:
        cluster.publish_files({"downloads.html": PAGE})
    apply_settings(cluster, '[[location]]\npath = "/downloads.html"\nredirect = "/v2/downloads.html"\n')
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    proxy.schedule_cuts(400_000 if "--complete-page" in ARGUMENTS else 50_000)
    output_directory = cluster.directory / "output"
    command = ["wget", "-r", "-c", "-nd", "--tries=1", "--ca-certificate", cluster.ca_certificate, "--no-proxy"]
    url = f"https://localhost:{proxy.port}/downloads.html"
    results = [run_program(*command, "-P", output_directory, url) for _ in range(2)]
    require_condition(results[0].returncode == 4, results[0].output)
    saved = b"".join(path.read_bytes() for path in output_directory.glob("image"))
    assert saved == CONTENT or results[1].returncode != 0, (
        f"the rerun exited {results[1].returncode} with {len(saved)} of {len(CONTENT)} bytes, starting with {saved[:9]}"
    )
