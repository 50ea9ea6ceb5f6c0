"""P3, PUB-31: `publish s3://` misses an overwritten object if the store sends no `ETag`.

Trigger: the object gets other content of the same size, and its date, which has whole seconds, stays.
Expected: the new content, or a refusal of such a store. Got: exit 0 and the old content. --control sends an `ETag`.
"""

import email.utils
import http.server
import threading
import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_logged
from regressions.support.http_client import get_response


class BucketHandler(http.server.BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_GET(self):
        content, date = self.server.content, time.gmtime(self.server.modification_time)
        etag, is_listing = f'"{content.hex()}"', "?" in self.path
        fields = f"<Size>{len(content)}</Size><LastModified>{time.strftime('%FT%TZ', date)}</LastModified>"
        fields += f"<ETag>{etag}</ETag>" * IS_CONTROL
        listing = f"<ListBucketResult><Contents><Key>source/file</Key>{fields}</Contents></ListBucketResult>"
        body = listing.encode() if is_listing else content
        self.send_response(200 if is_listing else 206)
        self.send_header("Content-Length", str(len(body)))
        if not is_listing:
            self.send_header("Content-Range", f"bytes 0-{len(body) - 1}/{len(body)}")
            self.send_header("Last-Modified", email.utils.formatdate(self.server.modification_time, usegmt=True))
            if IS_CONTROL:
                self.send_header("ETag", etag)
        self.end_headers()
        self.wfile.write(body)


@pytest.mark.bug("W610", xfail=True)
def test_bucket_without_etag_keeps_old_content(cluster):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), BucketHandler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        cluster.environment = {
            **{name: value for name, value in cluster.environment.items() if not name.startswith("AWS_")},
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}",
            "AWS_ACCESS_KEY_ID": "test-key",
            "AWS_SECRET_ACCESS_KEY": "test-secret",
        }
        time.sleep(1 - time.time() % 1)
        server.modification_time = int(time.time())
        for server.content in (b"old", b"new"):
            result = run_logged(cluster, "publish", "s3://mirror/source", "--prefix=/p")
        server.shutdown()
    assert result.returncode != 0 or get_response(cluster, "/p/file")[2] == b"new", result.output
