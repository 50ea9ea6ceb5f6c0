"""P3, PUB-5, PUB-30: after one interrupted rsync, the manual's recipe for `--itemized-from` misses changes for good.

Trigger: the connection to the rsync daemon ends during a large file. rsync has by then moved a symlink and changed a
mode further on in the tree, but prints those lines only after that file. The next run lists neither.
Expected: as the manual says, appending both runs to one list publishes what a full publish would, or the publish fails.
Got: exit 0 without a warning. The symlink keeps its old target, and the private file stays public.
--control does not cut the connection.
"""

import socket
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content, find_free_port, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response
from regressions.support.tcp_proxies import TruncatingProxy
from regressions.support.waiting import wait_until


def is_listening(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def start_rsync_daemon(cluster, directory, config_path):
    port = find_free_port()
    config_path.write_text(f"use chroot = no\nuid = 0\ngid = 0\n[debian]\npath = {directory}\n")
    options = ["--daemon", "--no-detach", "--address=127.0.0.1", f"--port={port}", f"--config={config_path}"]
    cluster.children.append(subprocess.Popen(["rsync", *options], stdin=subprocess.DEVNULL))
    require_condition(wait_until(lambda: is_listening(port), 30), "the rsync daemon did not start")
    return port


@pytest.mark.bug("W600", xfail=True)
def test_interrupted_rsync_hides_changes(cluster, tmp_path):
    upstream, source, changes = tmp_path / "upstream", tmp_path / "source", tmp_path / "changes"
    write_files(upstream, {"12/Release": b"12", "13/Release": b"13", "withdrawn.iso": b"image"})
    (upstream / "stable").symlink_to("12")
    proxy = TruncatingProxy(start_rsync_daemon(cluster, upstream, tmp_path / "rsyncd.conf"))
    url = f"rsync://127.0.0.1:{proxy.port}/debian/"

    def run_rsync():
        with open(changes, "ab") as output:
            command = ["rsync", "-aH", "--delete", "--itemize-changes", "--no-motd", url, f"{source}/"]
            return subprocess.run(command, stdout=output, check=False).returncode

    require_condition(run_rsync() == 0, "the first rsync failed")
    run_checked(cluster, "publish", source)
    changes.unlink()

    write_files(upstream, {"installer.iso": create_content("installer", 32 * MIB)})
    (upstream / "stable").unlink()
    (upstream / "stable").symlink_to("13")
    (upstream / "withdrawn.iso").chmod(0o640)
    if not IS_CONTROL:
        proxy.byte_limit, proxy.cut_count = 16 * MIB, 1
        require_condition(run_rsync() != 0, "rsync was not interrupted")
    require_condition(run_rsync() == 0, "the last rsync failed")
    require_condition((source / "stable/Release").read_bytes() == b"13", "rsync did not move the symlink")

    result = cluster.run_command("publish", source, "--itemized-from", changes)
    responses = (get_response(cluster, "/stable/Release")[2], get_response(cluster, "/withdrawn.iso")[0])
    assert result.returncode != 0 or responses == (b"13", 404), f"{result.output}\n{changes.read_text()}"
