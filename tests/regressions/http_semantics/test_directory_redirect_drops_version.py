"""HTTP-4: `?version=` does not equal `If-Match` at a URL that redirects to a directory's index.

Trigger: replace /docs/index.html, then request the old version at /docs (no final slash) and at a redirect to /docs/.
Expected: 412, as for `If-Match` and for a redirect to a file. Got: 200 with the new content.

`--control` sends `If-Match`.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings
from regressions.support.programs import run_program


@pytest.mark.bug("W12")
def test_directory_redirect_drops_version(cluster):

    def run_curl(path, output_format, *options):
        url = f"https://localhost:{cluster.edges[0]['port']}{path}"
        return run_program(
            "curl", "-sLo", "/dev/null", "--cacert", cluster.ca_certificate, "-w", output_format, *options, url
        ).output

    apply_settings(cluster, '[[location]]\nprefix = "/manual"\nredirect = "/docs"\n')
    cluster.publish_files({"docs/index.html": b"version 1"})
    etag = run_curl("/docs/", "%header{etag}")
    cluster.publish_files({"docs/index.html": b"version 2"})
    query, options = ("", ["-H", f"If-Match: {etag}"]) if IS_CONTROL else ("?version=" + etag.strip('"'), [])
    statuses = {
        path: run_curl(path + query, "%{http_code}", *options)
        for path in ("/docs/", "/manual/index.html", "/docs", "/manual/")
    }
    assert set(statuses.values()) == {"412"}, f"final statuses for the old version: {statuses}"
