"""DIG-10, DIG-11: once its clients open more than `max_connections`, the proxy stalls all of them for 30 s while it is idle.

uv opens up to 50 connections and keeps them. Its first ones become idle and hold the proxy's permits, while its later ones wait
for a permit, so no run can finish until the idle timeout. pacman fails meanwhile. With the default of 1,024, that takes 40 runs
at once; this case scales it down to 100 and 8 runs. The control has the default.
"""

import io
import os
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, find_free_port, get_spare_port
from regressions.support.programs import create_repository, run_client, run_program
from regressions.support.tcp_proxies import start_delay_proxy
from regressions.support.waiting import wait_until

NAMES, RUN_COUNT = [f"p{index}" for index in range(60)], 8


def create_empty_wheel(name):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w") as wheel:
        wheel.writestr(f"{name}-1.0.dist-info/METADATA", f"Metadata-Version: 2.1\nName: {name}\nVersion: 1.0\n")
        wheel.writestr(f"{name}-1.0.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
        wheel.writestr(f"{name}-1.0.dist-info/RECORD", "")
    return output.getvalue()


def measure_installation(cluster, url, run_index):
    """Returns uv's exit code and its duration in seconds."""
    environment = {"PATH": os.environ["PATH"], "TMPDIR": str(cluster.directory), "UV_DEFAULT_INDEX": f"{url}/simple"}
    options = ["--no-config", "--no-cache", "--python", sys.executable, "--target", cluster.directory / f"{run_index}"]
    start_time = time.monotonic()
    result = run_program("uv", "pip", "install", *NAMES, *options, env=environment, timeout=200)
    return result.returncode, round(time.monotonic() - start_time)


@pytest.mark.bug("H644", xfail=True)
def test_idle_connections_stall_shared_proxy(cluster):
    wheels = {f"simple/{name}/{name}-1.0-py3-none-any.whl": create_empty_wheel(name) for name in NAMES}
    cluster.publish_files(wheels | create_repository("archlinux", [b"package"]))
    edge_port, port = get_spare_port(cluster, 0), find_free_port()
    start_delay_proxy(edge_port, cluster.edges[0]["port"], 0.015)
    config_path, log_path = cluster.directory / "proxy.toml", cluster.directory / "proxy.log"
    config_path.write_text(
        f'sites = ["localhost:{edge_port}"]\ncacert = "{cluster.ca_certificate}"\nlisten = "127.0.0.1:{port}"\n'
        f"max_connections = {1024 if IS_CONTROL else 100}\n"
    )
    with open(log_path, "wb") as log:
        cluster.children.append(subprocess.Popen([BINARY, "proxy", "--config", config_path], stderr=log))
    require_condition(wait_until(lambda: "listening" in log_path.read_text(), 30), "the proxy did not start")

    url = f"http://127.0.0.1:{port}"
    with ThreadPoolExecutor(RUN_COUNT) as executor:
        runs = [executor.submit(measure_installation, cluster, url, index) for index in range(RUN_COUNT)]
        time.sleep(3)
        pacman_result = run_client(cluster, "pacman", f"{url}/archlinux", 1)
    results = [run.result() for run in runs]
    message = f"uv's exit codes and seconds: {results}; pacman: {pacman_result}"
    assert pacman_result[0] == 0 and all(exit_code == 0 and seconds < 25 for exit_code, seconds in results), message
