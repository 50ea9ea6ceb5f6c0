"""HTTP-4: behind a proxy, `curl --etag-compare` gets a provisional tag (W74), which validates no truncated copy."""

import contextlib
import os

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_nginx, run_program, run_squid, start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy
from regressions.support.waiting import wait_until

CONTENT, MODIFICATION_TIME = create_content(0, 400_000), 1_600_000_000
TAG_OPTIONS = ["--etag-compare", "etag", "--etag-save", "etag"]


def publish_image(cluster):
    write_files(cluster.directory, {"source/image": CONTENT})
    os.utime(cluster.directory / "source/image", (MODIFICATION_TIME,) * 2)
    run_checked(cluster, "publish", cluster.directory / "source")


def run_curl(cluster, *arguments):
    return run_program("curl", "-fsSO", "--cacert", cluster.ca_certificate, *arguments, cwd=cluster.directory)


@contextlib.contextmanager
def start_intermediary(cluster):
    """Yields curl's arguments for the image behind a default nginx, or squid with --squid. --control has neither."""
    port = cluster.edges[0]["port"]
    if IS_CONTROL:
        yield ["--noproxy", "*", f"https://localhost:{port}/image"]
    elif "--squid" in ARGUMENTS:
        with run_squid(cluster) as squid_port:
            yield ["--noproxy", "", "--proxy", f"http://127.0.0.1:{squid_port}", f"http://localhost:{port}/image"]
    else:
        with run_nginx(cluster, f"location / {{ proxy_pass https://127.0.0.1:{port}; }}") as (nginx_port, _):
            yield ["--noproxy", "*", f"https://localhost:{nginx_port}/image"]


@pytest.mark.bug("B980")
def test_current_copy_keeps_remote_time(deployed_cluster):
    """The second run of `curl -R -z` got no `Last-Modified`, so the copy got the client's time."""
    publish_image(deployed_cluster)
    with start_intermediary(deployed_cluster) as arguments:
        results = [run_curl(deployed_cluster, "-R", "-z", "image", *TAG_OPTIONS, *arguments) for _ in range(3)]
    require_condition(not any(result.returncode for result in results), results)
    path = deployed_cluster.directory / "image"
    assert (path.stat().st_mtime, path.read_bytes()) == (MODIFICATION_TIME, CONTENT)


@pytest.mark.bug("B981")
@pytest.mark.bug("B981", "--squid")
def test_resumption_of_complete_copy_succeeds(deployed_cluster):
    """After a complete download, every run of `curl -f -C -` failed with 416. A truncated copy must still be resumed."""
    publish_image(deployed_cluster)
    path = deployed_cluster.directory / "image"
    with start_intermediary(deployed_cluster) as arguments:
        for index in range(4):
            result = run_curl(deployed_cluster, "-C", "-", *TAG_OPTIONS, *arguments)
            assert result.returncode == 0, f"run {index}: {result.output}"
            assert path.read_bytes() == CONTENT
            if index == 0 and not IS_CONTROL:
                os.truncate(path, len(CONTENT) - 1)


@pytest.mark.bug("B982")
@pytest.mark.bug("B982", "--proxy")
def test_other_clients_of_cache_get_real_tag(deployed_cluster):
    """A squid with `ignore-private` gave them the provisional tag, and downloaded the file for each.

    With --proxy, squid's parent is `splitkey proxy`. --control leaves out `ignore-private`.
    """
    cluster, edge = deployed_cluster, deployed_cluster.edges[0]
    publish_image(cluster)
    directives, url = f"refresh_pattern . 0 20% 4320 {'ignore-private' * (not IS_CONTROL)}", f"localhost:{edge['port']}"
    if "--proxy" in ARGUMENTS:
        port, url = start_splitkey_proxy(cluster, "--edge", edge["https_address"], "localhost"), "localhost"
        directives += f"\ncache_peer 127.0.0.1 parent {port} 0 no-query no-digest no-netdb-exchange name=splitkey"
    with run_squid(cluster, directives) as squid_port:
        arguments = ["--noproxy", "", "--proxy", f"http://127.0.0.1:{squid_port}", f"http://{url}/image"]
        results = [run_curl(cluster, *options, *arguments) for options in (TAG_OPTIONS, ["--etag-save", "other"])]
    require_condition(not any(result.returncode for result in results), results)
    etag = (cluster.directory / "other").read_text()
    assert etag.startswith('"') and "provisional" not in etag


@pytest.mark.bug("W983", "--squid", xfail=True)
@pytest.mark.bug("W983", "--same-second", xfail=True)
def test_dated_truncated_copy_is_replaced(deployed_cluster):
    """After a cut, `curl -R -z` discards the whole file for its date, and exits with 0. Release 0.5.0 fails too.

    With --squid, another client has had the file cached. With --same-second, the cut is in the second of the file's date.
    --control has no intermediary and no such date.
    """
    cluster, path = deployed_cluster, deployed_cluster.directory / "image"
    publish_image(cluster)
    proxy = TruncatingProxy(cluster.edges[0]["port"])
    cluster.edges[0]["port"] = proxy.port
    with start_intermediary(cluster) as arguments:
        job_arguments = ["-R", "-z", "image", *TAG_OPTIONS, *arguments]
        proxy.schedule_cuts(len(CONTENT) // 2, before_cut=lambda: wait_until(path.exists, 20))
        require_condition(run_curl(cluster, *job_arguments).returncode and path.exists(), "no copy was truncated")
        if "--same-second" in ARGUMENTS and not IS_CONTROL:
            os.utime(path, (MODIFICATION_TIME,) * 2)
        else:
            result = run_curl(cluster, "--output-dir", "other", "--create-dirs", *arguments)
            require_condition(result.returncode == 0, result.output)
        result = run_curl(cluster, *job_arguments)
    require_condition(result.returncode == 0, result.output)
    assert path.stat().st_size == len(CONTENT)
