"""`overflow_redirect`: immutable files that do not fit in the passthrough budget come from a server that the site trusts."""

import concurrent.futures

import pytest

from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import apply_settings
from regressions.support.http_client import create_passthrough_context, fetch_path
from regressions.support.programs import run_nginx
from regressions.support.repositories import WHEEL_PATH, create_wheel, install_wheel

SETTINGS = ["admission.passthrough_burst=16MiB", "admission.passthrough_base_rate=0B"]


@pytest.mark.bug("H170")
def test_uv_installs_beyond_the_budget():
    with Cluster(origin_settings=SETTINGS) as cluster:
        files = {WHEEL_PATH: create_wheel(1)}
        cluster.publish_files(files, "--immutable", "/simple")
        write_files(cluster.directory / "copy", files)
        with run_nginx(cluster, f"root {cluster.directory}/copy;") as (port, _):
            target = f"https://localhost:{port}/simple"
            apply_settings(cluster, f'[[location]]\nprefix = "/simple"\noverflow_redirect = "{target}"\n')
            url = f"https://localhost:{cluster.edges[0]['port']}"
            directories = [cluster.directory / f"target-{index}" for index in range(24)]
            with concurrent.futures.ThreadPoolExecutor(8) as executor:
                results = list(executor.map(lambda directory: install_wheel(cluster, url, directory), directories))
        assert [result.output for result in results if result.returncode] == []
        assert {(directory / "demo/data").read_bytes() for directory in directories} == {create_content(1, MIB)}
        log = (cluster.directory / f"nginx-{port}/access.log").read_text()
        # A prefix's share is 7.1 MiB.
        assert log.count('.whl HTTP/1.1" 200') >= 17
        assert cluster.sum_metrics(cluster.origins[0], 'sent_bytes_total.*kind="passthrough"') > MIB


@pytest.mark.bug("H170")
def test_only_unchanged_immutable_files_of_passthrough_clients_are_redirected():
    with Cluster(origin_settings=SETTINGS) as cluster:
        # It fits in a prefix's share of 7.1 MiB once, and then leaves less than the headroom for a second.
        content = create_content(1, 5 * MIB)
        names = ["pool/a b", "pool/replaced", "index"]
        cluster.publish_files({f"debian/{name}": content for name in names}, "--immutable", "/debian/pool")
        cluster.publish_files(
            {"debian/pool/replaced": content + b"new"}, "--replace-immutable", "/debian/pool/replaced"
        )
        apply_settings(cluster, '[[location]]\nprefix = "/debian"\noverflow_redirect = "https://localhost:1/copy/"\n')
        split_context, cluster.tls_context = cluster.tls_context, create_passthrough_context(cluster)
        assert fetch_path(cluster, "/debian/pool/a%20b")[::2] == (200, content)

        status, headers, _ = fetch_path(cluster, "/debian/pool/a%20b?secret")
        assert (status, headers["location"]) == (302, "https://localhost:1/copy/pool/a%20b")
        assert "no-cache" in headers["cache-control"] and "etag" not in headers
        assert fetch_path(cluster, "/debian/pool/a%20b", method="HEAD")[0] == 200
        assert [fetch_path(cluster, f"/debian/{name}")[0] for name in ("pool/replaced", "index", "pool/absent")] == [
            503,
            503,
            404,
        ]
        cluster.tls_context = split_context
        assert fetch_path(cluster, "/debian/pool/a%20b")[::2] == (200, content)
