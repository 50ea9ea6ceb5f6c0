"""DIG-2, DIG-4: after a cut at another HTTPS server, `get` kept a wrong file or gave up, where 0.5.0 started again.

The first response is chunked, has a strong tag, and is cut. The argument names the answer to the resumption:

    partial     206 with only the next 50,000 bytes, which RFC 9110 allows. `get` exited with 0 and a truncated file
    unmarked    the range with status 200. `get` exited with 0 and a file that lacked its middle
    complete    206 with the rest, which `get` must use

The control has no cut.
"""

import contextlib
import http.server
import re

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, create_content
from regressions.support.https_server import start_https_server
from regressions.support.programs import run_program

CONTENT, CUT_OFFSET, MAX_RANGE_LENGTH = create_content(1, 300_000), 100_000, 50_000


class FileHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def send_message(self, status, fields, body=b""):
        self.send_response(status)
        for name, value in {"ETag": '"a"', "Connection": "close", **fields}.items():
            self.send_header(name, value)
        self.end_headers()
        with contextlib.suppress(OSError):
            self.wfile.write(body)

    def send_range(self, start):
        body = CONTENT[start : start + MAX_RANGE_LENGTH] if "partial" in ARGUMENTS else CONTENT[start:]
        content_range = f"bytes {start}-{start + len(body) - 1}/{len(CONTENT)}"
        fields = {"Content-Length": len(body), "Content-Range": content_range}
        self.send_message(200 if "unmarked" in ARGUMENTS else 206, fields, body)

    def do_GET(self):
        self.server.requests.append(self.headers["Range"])
        if match := re.match(r"bytes=(\d+)-", self.headers["Range"] or ""):
            self.send_range(int(match[1]))
            return
        body = b"%x\r\n%s\r\n0\r\n\r\n" % (len(CONTENT), CONTENT)
        is_cut = len(self.server.requests) == 1 and not IS_CONTROL
        self.send_message(200, {"Transfer-Encoding": "chunked"}, body[:CUT_OFFSET] if is_cut else body)


@pytest.mark.bug("W1490", "partial")
@pytest.mark.bug("W1490", "unmarked")
@pytest.mark.bug("W1490", "complete")
def test_get_resumes_at_other_server(cluster):
    server = start_https_server(cluster, FileHandler)
    url, output_path = f"https://localhost:{server.server_port}/file", cluster.directory / "output"
    options = ["--cacert", cluster.ca_certificate, "--stall-timeout", "60s"]
    result = run_program(BINARY, "get", url, "--output", output_path, *options)
    require_condition(IS_CONTROL or any(server.requests), f"no resumption: {result.output}")
    assert result.returncode == 0, result.output
    is_correct = output_path.read_bytes() == CONTENT
    assert is_correct, f"a wrong file of {output_path.stat().st_size} bytes"
    assert "complete" not in ARGUMENTS or server.requests.count(None) == 1, server.requests
