"""DIG-2, PUB-7: a `get` or `export` that a signal ends leaves a partial `.splitkey-*` file, and a publish serves it.

Trigger: `get`, or with --export `export`, writes into a directory that is published, and gets the case's signal during
the download. `get` cleans up after SIGTERM, but not after SIGHUP; `export` after none.
Expected: the site has no such path. Got: status 200 with a prefix of the file. --control lets the command finish.
"""

import contextlib
import signal
import subprocess
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content, start_command
from regressions.support.commands import run_logged
from regressions.support.http_client import get_response
from regressions.support.tcp_proxies import start_link
from regressions.support.waiting import wait_until

IMAGE = create_content("image", 24 * MIB)


def start_download(cluster, directory):
    if "--export" in ARGUMENTS:
        address, config = cluster.origins[0]["link_address"], Path(cluster.admin_config).with_name("slow.toml")
        port = start_link(int(address.rsplit(":", 1)[1]), bytes_per_second=8 * MIB)
        config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
        return start_command(cluster, "export", directory, config=config)
    directory.mkdir()
    url = f"https://localhost:{start_link(cluster.edges[0]['port'], bytes_per_second=8 * MIB)}/image.iso"
    command = [cluster.program, "get", url, "--output", directory / "image.iso", "--cacert", cluster.ca_certificate]
    return subprocess.Popen(command)


def get_max_file_size(directory):
    with contextlib.suppress(OSError):
        return max((path.stat().st_size for path in directory.rglob("*") if path.is_file()), default=0)
    return 0


@pytest.mark.bug("W605", "SIGHUP", xfail=True)
@pytest.mark.bug("W605", "SIGKILL", xfail=True)
@pytest.mark.bug("W605", "SIGTERM", "--export", xfail=True)
@pytest.mark.bug("W605", "SIGINT", "--export", xfail=True)
def test_publish_serves_partial_download(cluster, tmp_path):
    cluster.publish_files({"image.iso": IMAGE})
    directory = tmp_path / "tree"
    process = start_download(cluster, directory)
    if not IS_CONTROL:
        wait_until(lambda: get_max_file_size(directory) > MIB, 2, 0.01)
        require_condition(process.poll() is None, "the download has ended")
        process.send_signal(signal.Signals[ARGUMENTS[0]])
    process.wait(30)
    log_line("exit code", process.returncode, [(path.name, path.stat().st_size) for path in directory.rglob("*")])
    (directory / "README").write_text("readme")
    run_logged(cluster, "publish", directory, "--prefix=/copy")
    for path in directory.rglob(".splitkey-*"):
        status, _, body = get_response(cluster, f"/copy/{path.relative_to(directory)}")
        is_listed = path.name.encode() in get_response(cluster, "/copy/")[2]
        assert status == 404, f"{path.name} has {len(body)} of {len(IMAGE)} bytes; listed: {is_listed}"
