"""DIG-2: `get` exited with 7 if a redirect's signed URL had expired at a resumption, where 0.5.0 started again.

The server redirects to a URL that is valid for one request, and cuts the first download. The control has no cut.
With `--denied`, the first URL then answers 403 too, and `get` must exit with 7 and leave no file.
"""

import http.server

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import BINARY, create_content
from regressions.support.https_server import start_https_server
from regressions.support.programs import run_program

CONTENT, CUT_OFFSET, IS_DENIED = create_content(1, 300_000), 100_000, "--denied" in ARGUMENTS and not IS_CONTROL


class SignedUrlHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        paths, body = self.server.requests, b""
        if self.path in paths and (self.path != "/file" or IS_DENIED):
            self.send_response(403)
        elif self.path == "/file":
            self.send_response(302)
            self.send_header("Location", f"/signed?token={len(paths)}")
        else:
            self.send_response(200)
            self.send_header("ETag", '"a"')
            body = CONTENT
        paths.append(self.path)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body[:CUT_OFFSET] if len(paths) == 2 and not IS_CONTROL else body)


@pytest.mark.bug("H1491")
@pytest.mark.bug("H1491", "--denied")
def test_get_gives_up_at_expired_redirect(cluster):
    server = start_https_server(cluster, SignedUrlHandler)
    url, output_path = f"https://localhost:{server.server_port}/file", cluster.directory / "output"
    options = ["--cacert", cluster.ca_certificate, "--stall-timeout", "60s"]
    result = run_program(BINARY, "get", url, "--output", output_path, *options)
    if IS_DENIED:
        assert (result.returncode, output_path.exists()) == (7, False), result.output
    else:
        assert result.returncode == 0, result.output
        is_correct = output_path.read_bytes() == CONTENT
        assert is_correct, f"a wrong file of {output_path.stat().st_size} bytes"
