"""PUB-1: `publish s3:// --delete` takes the first page of a listing for the whole source, and removes the other files.

Trigger: with --version-1, the store answers ListObjectsV2 as it does version 1, with `IsTruncated` and no continuation
token. With --error, each second page has status 200 and an error document. The S3 library takes both for the end.
"""

import http.server
import threading
import urllib.parse

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster
from regressions.support.commands import run_checked

NAMES = [f"{index:04}" for index in range(1010)]
MAX_PAGE_LENGTH = 1000


class BucketHandler(http.server.BaseHTTPRequestHandler):
    """Each object of `NAMES` has the content "x"."""

    def log_message(self, *_: object) -> None:
        pass

    def do_GET(self) -> None:
        query = dict(urllib.parse.parse_qsl(urllib.parse.urlsplit(self.path).query))
        body = format_listing(query).encode() if query else b"x"
        self.send_response(200 if query else 206)
        self.send_header("Content-Length", str(len(body)))
        if not query:
            self.send_header("Content-Range", "bytes 0-0/1")
            self.send_header("Last-Modified", "Wed, 01 Jan 2025 00:00:00 GMT")
            self.send_header("ETag", '"1"')
        self.end_headers()
        self.wfile.write(body)


class BucketServer(http.server.ThreadingHTTPServer):
    request_queue_size = 128


def format_listing(query: dict[str, str]) -> str:
    faults = [] if IS_CONTROL else ARGUMENTS
    start = int(query.get("continuation-token", 0))
    end = start + min(int(query.get("max-keys", MAX_PAGE_LENGTH)), MAX_PAGE_LENGTH)
    if start and "--error" in faults:
        return "<Error><Code>InternalError</Code></Error>"
    fields = "<Size>1</Size><LastModified>2025-01-01T00:00:00Z</LastModified><ETag>1</ETag>"
    page = "".join(f"<Contents><Key>source/{name}</Key>{fields}</Contents>" for name in NAMES[start:end])
    page += f"<IsTruncated>{str(end < len(NAMES)).lower()}</IsTruncated>"
    if end < len(NAMES) and "--version-1" not in faults:
        page += f"<NextContinuationToken>{end}</NextContinuationToken>"
    return f"<ListBucketResult>{page}</ListBucketResult>"


@pytest.mark.bug("L545", "--version-1")
@pytest.mark.bug("L545", "--error")
def test_incomplete_listing_removes_no_file(cluster: Cluster) -> None:
    cluster.publish_files(dict.fromkeys(NAMES, b"x"), "--prefix=/p")
    with BucketServer(("127.0.0.1", 0), BucketHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.environment = {
            name: value for name, value in cluster.environment.items() if not name.startswith("AWS_")
        }
        cluster.environment |= {
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
        }
        result = cluster.run_command("publish", "s3://mirror/source", "--prefix=/p", "--delete")
        server.shutdown()
    file_count = len(run_checked(cluster, "ls", "/p", "--json").stdout.splitlines())
    assert (result.returncode, file_count) == (0 if IS_CONTROL else 1, len(NAMES)), result.output
    assert IS_CONTROL or "ListObjectsV2" in result.output, result.output
