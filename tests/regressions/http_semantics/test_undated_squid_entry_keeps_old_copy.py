"""P3, HTTP-4: behind squid, `wget -N` and `curl -R -z` exit 0 with the old version on every run after a publish.

Trigger: another client's `curl -z --etag-compare` fills the cache. Since W60's fix that response has no `Last-Modified`, and
neither has any revalidation, for which squid sends the tag and its own time. So later clients date their copies by
the download. After squid's restart, they take a new version with an earlier date, as on a lagging mirror, for older.
Expected, as before W60's fix: version 3. With --control, the other client sends no conditions.
"""

import contextlib
import os
import signal
import socket
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, reserve_base_port, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program

CURL = ["curl", "--noproxy", "*", "-fsO"]
TAGGED_CURL = CURL + ["-z", "SHA256SUMS", "--etag-compare", "etag", "--etag-save", "etag"] * (not IS_CONTROL)
CLIENTS = {"wget": ["wget", "--no-proxy", "-N"], "curl": [*CURL, "-R", "-z", "SHA256SUMS"]}


def publish_version(cluster, version):
    source = cluster.directory / "source"
    write_files(source, {"SHA256SUMS": b"version %d" % version})
    os.utime(source / "SHA256SUMS", (time.time() - (4 - version) * 3600,) * 2)
    run_checked(cluster, "publish", source)


@pytest.mark.bug("W61")
def test_undated_squid_entry_keeps_old_copy():
    SQUID_PORT = reserve_base_port()

    @contextlib.contextmanager
    def run_squid(cluster):
        (cluster.directory / "squid.conf").write_text(f"""
http_port 127.0.0.1:{SQUID_PORT} accel defaultsite=localhost no-vhost
cache_peer 127.0.0.1 parent {cluster.edges[0]["port"]} 0 no-query no-digest no-netdb-exchange originserver tls tls-flags=DONT_VERIFY_PEER
never_direct allow all
http_access allow all
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
""")
        process = subprocess.Popen(
            ["squid", "-N", "-n", f"test{SQUID_PORT}", "-f", cluster.directory / "squid.conf"], cwd="/"
        )
        cluster.children.append(process)
        for _ in range(100):
            with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", SQUID_PORT)):
                break
            time.sleep(0.2)
        yield
        process.send_signal(signal.SIGINT)
        process.wait(30)

    def download_file(cluster, name, command):
        directory = cluster.directory / name
        directory.mkdir(exist_ok=True)
        result = run_program(*command, f"http://127.0.0.1:{SQUID_PORT}/SHA256SUMS", cwd=directory)
        require_condition(result.returncode == 0, f"{name} exited with {result.returncode}: {result.output}")
        return (directory / "SHA256SUMS").read_bytes()

    with Cluster() as cluster:
        for version in 1, 2, 3:
            publish_version(cluster, version)
            with run_squid(cluster):
                download_file(cluster, "other", TAGGED_CURL if version < 3 else CURL)
                for _ in range(2):
                    contents = {name: download_file(cluster, name, command) for name, command in CLIENTS.items()}
    assert set(contents.values()) == {b"version 3"}, f"the clients exited 0 twice with {contents}"
