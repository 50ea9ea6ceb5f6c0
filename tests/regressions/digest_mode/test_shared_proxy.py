"""`splitkey proxy --config` serves a build farm: the recipes of docs/digest-mode.md, and its limits."""

import http.client
import os
import platform
import select
import socket
import subprocess
from pathlib import Path

import pytest

from regressions.support.cluster import BINARY, MIB, create_content, find_free_port, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_text_program
from regressions.support.repositories import (
    WHEEL_PATH,
    compute_sha256,
    create_conda_channel,
    create_registry,
    create_rust_distribution,
    create_tar,
    create_wheel,
    install_wheel,
)
from regressions.support.waiting import measure_wait_time

# Clients treat a loopback address as secure, so the proxy has another one in the case's network namespace.
PROXY_ADDRESS, OUTSIDE_ADDRESS = "10.1.0.1", "10.2.0.1"
CLIENT_DIRECTORY = Path("/opt/splitkey-clients/bin")
CONTENT = create_content(1, MIB)

pytestmark = pytest.mark.bug("H170")


def start_proxy(cluster, extra_config=""):
    """Returns the port."""
    for address in (PROXY_ADDRESS, OUTSIDE_ADDRESS):
        run_text_program("ip", "address", "add", address, "dev", "lo", check=True)
    port, path = find_free_port(), cluster.directory / "proxy.toml"
    path.write_text(
        f'sites = ["localhost:{cluster.edges[0]["port"]}"]\ncacert = "{cluster.ca_certificate}"\n'
        f'listen = "0.0.0.0:{port}"\nallowed_networks = ["10.1.0.0/16"]\n{extra_config}'
    )
    with open(cluster.directory / "proxy.log", "wb") as log:
        cluster.children.append(subprocess.Popen([BINARY, "proxy", "--config", path], stderr=log))
    measure_wait_time(lambda: "listening" in (cluster.directory / "proxy.log").read_text(), 30)
    return port


def run_recipe(cluster, *command, **variables):
    environment = {
        "PATH": f"{os.environ['PATH']}:{CLIENT_DIRECTORY}",
        "HOME": str(cluster.directory),
        "TMPDIR": str(cluster.directory),
    }
    return run_text_program(*command, env=environment | variables, cwd=cluster.directory, check=True).stdout


def check_offload(cluster):
    assert cluster.sum_metrics(cluster.origins[0], 'handshakes_total.*mode="digest"') > 0
    assert cluster.sum_metrics(cluster.origins[0], 'sent_bytes_total.*kind="passthrough"') == 0


def test_uv(cluster):
    cluster.publish_files({WHEEL_PATH: create_wheel(1)})
    result = install_wheel(cluster, f"http://{PROXY_ADDRESS}:{start_proxy(cluster)}", cluster.directory / "target")
    assert result.returncode == 0, result.output
    assert (cluster.directory / "target/demo/data").read_bytes() == CONTENT
    check_offload(cluster)


def test_rustup(cluster):
    target = f"{platform.machine()}-unknown-linux-gnu"
    cluster.publish_files(create_rust_distribution(target, CONTENT))
    command = ["rustup", "toolchain", "install", "stable", "--profile", "minimal", "--no-self-update"]
    run_recipe(cluster, *command, RUSTUP_DIST_SERVER=f"http://{PROXY_ADDRESS}:{start_proxy(cluster)}/rustup")
    assert (cluster.directory / f".rustup/toolchains/stable-{target}/bin/rustc").read_bytes() == CONTENT
    check_offload(cluster)


def test_pixi(cluster):
    cluster.publish_files(create_conda_channel(CONTENT))
    url = f"http://{PROXY_ADDRESS}:{start_proxy(cluster)}/conda-forge"
    config = f'[mirrors]\n"https://localhost/conda-forge" = ["{url}"]\n'
    write_files(cluster.directory, {".pixi/config.toml": config.encode()})
    run_recipe(cluster, CLIENT_DIRECTORY / "pixi", "init", "project", "--channel", "https://localhost/conda-forge")
    run_recipe(cluster, CLIENT_DIRECTORY / "pixi", "add", "--manifest-path", "project", "demo")
    assert (cluster.directory / "project/.pixi/envs/default/data").read_bytes() == CONTENT
    check_offload(cluster)


def test_podman_and_skopeo(cluster):
    layer = create_tar({"data": CONTENT})
    cluster.publish_files(create_registry(layer))
    apply_settings(cluster, '[[location]]\npattern = "/v2/**/manifests/*"\noci_manifests = true\n')
    config = (
        f'[[registry]]\nprefix = "localhost"\nlocation = "{PROXY_ADDRESS}:{start_proxy(cluster)}"\ninsecure = true\n'
    )
    files = {"registries.conf": config.encode(), "policy.json": b'{"default": [{"type": "insecureAcceptAnything"}]}'}
    write_files(cluster.directory / ".config/containers", files)
    for directory in ("/run", "/var/lib"):
        run_text_program("mount", "-t", "tmpfs", "tmpfs", directory, check=True)
    run_recipe(cluster, "skopeo", "copy", "docker://localhost/demo:latest", "dir:copy")
    assert (cluster.directory / "copy" / compute_sha256(layer)).read_bytes() == layer
    podman = [CLIENT_DIRECTORY / "podman", "--storage-driver=vfs", f"--root={cluster.directory}/storage"]
    run_recipe(cluster, *podman, "pull", "localhost/demo:latest")
    assert (cluster.directory / "storage/vfs/dir" / compute_sha256(layer) / "data").read_bytes() == CONTENT
    check_offload(cluster)


def get_status(port, target="/hello.txt", host=None, source_address=PROXY_ADDRESS):
    connection = http.client.HTTPConnection(PROXY_ADDRESS, port, timeout=30, source_address=(source_address, 0))
    connection.request("GET", target, headers={"Host": host} if host else {})
    return connection.getresponse().status


def test_only_allowed_networks_get_only_the_configured_sites(cluster):
    port = start_proxy(cluster, 'host_names = ["proxy.farm.test"]')
    assert [get_status(port, host=host) for host in (None, "Proxy.farm.test:7780", "other.test")] == [200, 200, 403]
    assert get_status(port, f"http://127.0.0.1:{cluster.edges[0]['port']}/hello.txt") == 403
    with pytest.raises(ConnectionError):
        get_status(port, source_address=OUTSIDE_ADDRESS)


def test_connections_above_the_limit_wait_and_pipelines_keep_their_order(cluster):
    files = {f"file-{index:02}": b"<%d>" % index for index in range(40)}
    cluster.publish_files(files)
    port = start_proxy(cluster, "max_connections = 2")
    first, _second, third = (socket.create_connection((PROXY_ADDRESS, port), 30) for _ in range(3))
    third.sendall("".join(f"GET /{name} HTTP/1.1\r\nHost: localhost\r\n\r\n" for name in files).encode())
    third.shutdown(socket.SHUT_WR)
    assert select.select([third], [], [], 1)[0] == []
    first.close()
    responses = third.makefile("rb").read().split(b"HTTP/1.1 200 OK")[1:]
    assert [response.split(b"\r\n\r\n")[1] for response in responses] == list(files.values())
    # One for each permit, one for the current response, and those of revalidations.
    assert cluster.sum_metrics(cluster.origins[0], 'handshakes_total.*mode="digest"') <= 5


def test_invalid_configuration_names_its_key(tmp_path):
    path = tmp_path / "proxy.toml"
    for text, expected in {
        'listen = "0.0.0.0:0"': "allowed_networks",
        'allowed_networks = ["10.1.2.3/16"]': "host bits",
        'host_names = ["proxy.test:7780"]': "host_names",
        "max_connections = 0": "max_connections",
        'allow = ["10.1.0.0/16"]': "unknown field",
    }.items():
        path.write_text(f'\ufeffsites = ["localhost"]\r\n{text}\r\n')
        result = run_text_program(BINARY, "proxy", "--config", path)
        assert result.returncode != 0 and expected in result.stdout, result.stdout
