"""P3, HTTP-4 (W61): behind squid, `wget -N` and `curl -R -z` exit 0 with the old version on every run after a publish.

Trigger: another client fills the cache with a response without `Last-Modified`, as in W61.
`anonymous`: it runs `curl -z --etag-compare`, and squid has `via off` and `forwarded_for delete`.
`untagged`: it runs `curl -z`, and squid names itself.
Expected: version 3. With --control, the other client sends no conditions. --ignore-private has squid store private responses.

Two options check the tagged client's own copy instead, behind a squid that keeps running:
--revalidated: it has `-R`, and squid sends its outdated tag with the current date of squid's entry (W63).
--cached: it has no `-R`, and squid already has each version (W60).
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, reserve_base_port, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_program, run_squid


def publish_version(cluster, version):
    source = cluster.directory / "source"
    write_files(source, {"SHA256SUMS": b"version %d" % version})
    os.utime(source / "SHA256SUMS", (time.time() - (4 - version) * 3600,) * 2)
    run_checked(cluster, "publish", source)


def download_file(cluster, name, command):
    directory = cluster.directory / name
    directory.mkdir(exist_ok=True)
    result = run_program(*command, f"http://localhost:{cluster.edges[0]['port']}/SHA256SUMS", cwd=directory)
    require_condition(result.returncode == 0, f"{name} exited with {result.returncode}: {result.output}")
    return (directory / "SHA256SUMS").read_bytes()


@pytest.mark.bug("W60", "anonymous", "--cached", xfail=True, strict=False)
@pytest.mark.bug("W63", "anonymous")
@pytest.mark.bug("W63", "anonymous", "--ignore-private")
@pytest.mark.bug("W63", "anonymous", "--revalidated")
def test_undated_forward_proxy_entry():
    SQUID_PORT = reserve_base_port()
    PROXY_URL = f"http://127.0.0.1:{SQUID_PORT}"
    CURL = ["curl", "--noproxy", "", "--proxy", PROXY_URL, "-fsO"]
    IS_ANONYMOUS = ARGUMENTS[0] == "anonymous"
    TAG_OPTIONS = ["--etag-compare", "etag", "--etag-save", "etag"] * IS_ANONYMOUS
    CONDITIONAL_CURL = CURL + ["-z", "SHA256SUMS", *TAG_OPTIONS] * (not IS_CONTROL)
    SQUID_DIRECTIVES = "via off\nforwarded_for delete" * IS_ANONYMOUS
    SQUID_DIRECTIVES += "\nrefresh_pattern . 0 20% 4320 ignore-private" * ("--ignore-private" in ARGUMENTS)
    CLIENTS = {
        "wget": ["wget", "-e", "no_proxy=unused", "-e", f"http_proxy={PROXY_URL}", "-N"],
        "curl": [*CURL, "-R", "-z", "SHA256SUMS"],
    }

    def download_with_restarts(cluster):
        for version in 1, 2, 3:
            publish_version(cluster, version)
            with run_squid(cluster, SQUID_DIRECTIVES, SQUID_PORT):
                download_file(cluster, "other", CONDITIONAL_CURL if version < 3 else CURL)
                for _ in range(2):
                    contents = {name: download_file(cluster, name, command) for name, command in CLIENTS.items()}
        return contents

    def download_without_restarts(cluster):
        is_cached = "--cached" in ARGUMENTS
        with run_squid(cluster, SQUID_DIRECTIVES, SQUID_PORT):
            for version in 1, 2, 3:
                publish_version(cluster, version)
                if is_cached or version < 3:
                    download_file(cluster, "other", CURL)
                content = download_file(cluster, "tagged", CONDITIONAL_CURL + ["-R"] * (not is_cached))
                download_file(cluster, "other", [*CURL, "--header", "Cache-Control: no-cache"])
        return {"tagged": content}

    with Cluster() as cluster:
        has_restarts = {"--revalidated", "--cached"}.isdisjoint(ARGUMENTS)
        contents = download_with_restarts(cluster) if has_restarts else download_without_restarts(cluster)
    assert set(contents.values()) == {b"version 3"}, f"the clients exited 0 with {contents}"
