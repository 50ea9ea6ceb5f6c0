"""A real S3 server on loopback, a proxy that adds faults to it, and a cluster that keeps its content there."""

import collections
import contextlib
import http.client
import http.server
import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path
from xml.etree import ElementTree

from regressions.support.case import require_condition
from regressions.support.cluster import DeployedCluster, reserve_base_port
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

WEED = Path("/opt/splitkey-s3/bin/weed")
BUCKET, ACCESS_KEY_ID, SECRET_ACCESS_KEY = "mirror", "test-key", "test-secret"
PROMPT_COLLECTION = (
    "publishing.audit_interval=200ms",
    "publishing.minimum_retention=0s",
    "publishing.retained_generations=1",
    "store.deletion_delay=0s",
)
DEFERRAL_SECONDS = 20
XML_NAMESPACE = "{http://s3.amazonaws.com/doc/2006-03-01/}"


class S3Server:
    """SeaweedFS. It checks the signature of each signed request; this class's own requests are anonymous.

    Its master accepts a second write only 15 s after its start, so a cluster takes that long to publish.
    """

    def __enter__(self):
        require_condition(WEED.exists(), f"{WEED} is missing; run scripts/install-dependencies")
        self.directory = Path(tempfile.mkdtemp(prefix="seaweedfs-"))
        base_port = reserve_base_port()
        self.port = base_port + 6
        actions = ["Admin", "Read", "Write", "List"]
        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
        identities = [
            {"name": "origin", "credentials": credentials, "actions": actions},
            {"name": "anonymous", "actions": actions},
        ]
        (self.directory / "s3.json").write_text(json.dumps({"identities": identities}))
        # Its sockets in /tmp are named by port, and cases in other network namespaces may use the same ports.
        command = ["unshare", "--map-root-user", "--mount", "sh", "-c", 'mount --bind "$0" /tmp && exec "$@"']
        command += [self.directory, WEED, "server", "-dir=/tmp", "-ip=127.0.0.1", "-master.telemetry=false", "-s3"]
        for index, service in enumerate(("master", "volume", "filer", "s3")):
            port = base_port + 2 * index
            command += [f"-{service}.port={port}", f"-{service}.port.grpc={port + 1}"]
        command += [
            "-s3.config=/tmp/s3.json",
            "-s3.port.iceberg=0",
            "-master.peers=none",
            "-master.volumeSizeLimitMB=2048",
            "-volume.max=64",
            "-volume.minFreeSpace=1MiB",
        ]
        with open(self.directory / "log", "wb") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, cwd=self.directory)
        try:
            is_ready = wait_until(self.try_create_bucket, 90)
            require_condition(is_ready, (self.directory / "log").read_text()[-2000:])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        self.process.kill()
        self.process.wait()
        shutil.rmtree(self.directory, ignore_errors=True)

    def try_create_bucket(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            self.send_request("PUT", "")
            return self.send_request("PUT", "/ready", b"ready")[0] == 200
        return False

    def send_request(self, method, path, body=None):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=30)) as connection:
            connection.request(method, f"/{BUCKET}{path}", body)
            response = connection.getresponse()
            return response.status, response.read()

    def list_objects(self, prefix="site/"):
        """Returns the size of each key below `prefix`, without the site's marker."""
        sizes, query = {}, {"list-type": 2, "prefix": prefix}
        while True:
            status, body = self.send_request("GET", "?" + urllib.parse.urlencode(query))
            assert status == 200, body
            page = ElementTree.fromstring(body)
            for item in page.iter(XML_NAMESPACE + "Contents"):
                sizes[item.findtext(XML_NAMESPACE + "Key")] = int(item.findtext(XML_NAMESPACE + "Size"))
            query["continuation-token"] = page.findtext(XML_NAMESPACE + "NextContinuationToken")
            if not query["continuation-token"]:
                return {key: size for key, size in sizes.items() if "/site-" not in key}

    def read_object(self, key):
        return self.send_request("GET", f"/{key}")[1]

    def write_object(self, key, content):
        assert self.send_request("PUT", f"/{key}", content)[0] == 200

    def delete_object(self, key):
        assert self.send_request("DELETE", f"/{key}")[0] == 204

    def find_keys(self, content):
        """Returns the keys of the objects that hold the first bytes of `content`."""
        return [key for key in self.list_objects() if content[:256] in self.read_object(key)]


class FaultyRequestHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_):
        pass

    def handle(self):
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def forward_request(self):
        proxy = self.server
        if self.path.startswith("/_faults?"):
            proxy.faults = dict(urllib.parse.parse_qsl(self.path.split("?")[1]))
            self.close_connection = True
            self.send_reply(200, [], b"")
            return
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        operation = {"POST": "DELETE"}.get(self.command, self.command)
        operation = "MARKER" if "/site-" in self.path else "LIST" if "list-type" in self.path else operation
        # An origin probes a failing bucket in the background, whatever its clients request.
        proxy.request_counts["PROBE" if self.headers.get("Range") == "bytes=0-0" else operation] += 1
        fault = proxy.faults.get(operation, proxy.faults.get("*"))
        time.sleep(proxy.delay)
        if fault == "hold":
            wait_until(lambda: proxy.faults.get(operation, proxy.faults.get("*")) != "hold", 600)
        if fault == "reset":
            self.close_connection = True
            return
        if fault == "throttle":
            self.send_reply(503, [], b"<Error><Code>SlowDown</Code></Error>")
            return
        if fault == "forbid":
            self.send_reply(403, [], b"<Error><Code>AccessDenied</Code></Error>")
            return
        if fault == "no-bucket":
            self.send_reply(404, [], b"<Error><Code>NoSuchBucket</Code></Error>")
            return
        if fault == "discard":
            self.send_reply(200, [("ETag", '"0"')], b"")
            return
        if fault == "defer":
            self.send_reply(200, [("Connection", "close")], b"<DeleteResult></DeleteResult>")
            time.sleep(DEFERRAL_SECONDS)
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", proxy.target_port)) as connection:
            connection.request(self.command, self.path, body, dict(self.headers))
            response = connection.getresponse()
            content = response.read()
        if fault in ("lose-reply", "defer"):
            self.close_connection = True
            return
        if fault == "corrupt" and content:
            content = content[:-1] + bytes([content[-1] ^ 1])
        proxy.response_sizes[operation] += len(content)
        headers = [
            (name, value)
            for name, value in response.getheaders()
            if name.lower() != "transfer-encoding" and (name.lower() != "content-length" or self.command == "HEAD")
        ]
        self.send_reply(response.status, headers, content, is_truncated=fault == "truncate")

    def send_reply(self, status, headers, content, is_truncated=False):
        self.send_response_only(status)
        for name, value in headers + [("Content-Length", len(content))] * (self.command != "HEAD"):
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(content[: len(content) // 2] if is_truncated else content)
        self.close_connection |= is_truncated

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward_request


class FaultyProxy(http.server.ThreadingHTTPServer):
    """`faults` maps GET, HEAD, PUT, LIST, DELETE, MARKER or * to a fault.

    The faults are hold (until it is removed), reset, throttle, forbid, no-bucket, discard (a PUT), defer
    (a DELETE), lose-reply, corrupt and truncate. A request for `/_faults?OPERATION=FAULT` replaces them.
    """

    request_queue_size = 1024

    def __init__(self, target_port, tls_context=None):
        super().__init__(("127.0.0.1", 0), FaultyRequestHandler)
        if tls_context:
            self.socket = tls_context.wrap_socket(self.socket, server_side=True)
        self.target_port, self.faults, self.delay = target_port, {}, 0
        self.request_counts, self.response_sizes = collections.Counter(), collections.Counter()
        threading.Thread(target=self.serve_forever, daemon=True).start()


class BucketCluster(ConsensusCluster):
    """Its origins reach `server` through `proxy`. Unless `is_configured`, `add_store_table` must tell them of it."""

    def __init__(self, server, origin_count=3, edge_count=1, origin_settings=(), is_configured=True, **options):
        self.server, self.proxy = server, FaultyProxy(server.port)
        arguments = ["--store", f"s3://{BUCKET}/site"] * is_configured + list(options.pop("dev_arguments", ()))
        super().__init__(origin_count, edge_count, origin_settings, dev_arguments=arguments, **options)
        self.environment = {
            **{name: value for name, value in self.environment.items() if not name.startswith("AWS_")},
            "AWS_ENDPOINT_URL": f"http://127.0.0.1:{self.proxy.server_port}",
            "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
        }

    def add_store_table(self, origin, prefix="site", lines=""):
        self.edit_config(origin, r"(\[store\]\n(.+\n)*)?\Z", f'\n[store]\nurl = "s3://{BUCKET}/{prefix}"\n{lines}')

    def get_store_report(self, config=None):
        """Returns the leader's report, or an empty one."""
        result = self.run_command("store status", "--json", config=config)
        reports = json.loads(result.stdout)["origins"].values() if result.returncode == 0 else []
        return next((report for report in reports if report and report["is_leader"]), {})

    def check_files(self, files):
        for name, content in files.items():
            status, body, _ = self.fetch_until_answered(f"/{name}", 60)
            assert (status, body == content) == (200, True), f"/{name} got status {status} and {body[:80]}"

    def wait_for_rounds(self, count, config=None):
        """Waits until `count` more rounds of collection have started."""
        expected_epoch = wait_until(lambda: self.get_store_report(config), 60)["collection_epoch"] + count
        assert wait_until(lambda: self.get_store_report(config).get("collection_epoch", 0) >= expected_epoch, 60, 0.3)

    def list_files(self, origin, name):
        """Returns the files below the data directory's subdirectory `name`."""
        walk = os.walk(Path(origin["data_directory"]) / name)
        return [Path(directory) / file_name for directory, _, names in walk for file_name in names]

    def measure_directory(self, origin, name):
        size = 0
        for path in self.list_files(origin, name):
            with contextlib.suppress(FileNotFoundError):
                size += path.stat().st_size
        return size

    def erase_caches(self):
        """Restarts every node with nothing cached."""
        for node in self.origins + self.edges:
            self.kill_node(node)
            shutil.rmtree(Path(node["data_directory"]) / ("cache" * (node in self.origins)), ignore_errors=True)
        for node in self.origins + self.edges:
            self.start_node(node)
        for node in self.origins + self.edges:
            self.wait_until_ready(node)


class DeployedBucketCluster(BucketCluster, DeployedCluster):
    """A `BucketCluster` with the deployed defaults."""


if __name__ == "__main__":
    # For `splitkey-faults run --bucket`, which ends it.
    port_path, secret_path = map(Path, sys.argv[1:])
    with S3Server() as s3_server:
        secret_path.write_text(SECRET_ACCESS_KEY)
        port_path.write_text(str(FaultyProxy(s3_server.port).server_port))
        threading.Event().wait()
