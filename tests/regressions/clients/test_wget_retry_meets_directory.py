"""After a redirect to a directory, wget exits with 0 and joins two contents (P1, P4, HTTP-2).

Trigger: a file's URL starts to lead to a directory, and a running `wget -O` is then cut. Its retry has a `Range` and
gets 301 in place of the resume guard's 412. wget sends no range to the target, and appends the page to its prefix.
With `--control`, the redirect names the directory's index file. Release 0.3.0 does the same.

    redirect    the settings redirect a retired release to /retired/
    publish     a publish replaces the file with a directory
    index       as `redirect`, but the first URL is a directory's, and the download is its index file
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy

PAGE = b"<p>This release is retired.</p>"
URL_PATH, FILE_NAME = ("/release/", "release/index.html") if "index" in ARGUMENTS else ("/a.iso", "a.iso")


@pytest.mark.bug("W71", "redirect")
@pytest.mark.bug("W71", "publish")
@pytest.mark.bug("W71", "index")
def test_wget_retry_meets_directory():
    def retire_release():
        if "publish" in ARGUMENTS and not IS_CONTROL:
            cluster.publish_files({"a.iso/index.html": PAGE})
            return
        target = "/retired/index.html" if IS_CONTROL else "/retired/"
        write_files(
            cluster.directory, {"settings.toml": f'[[location]]\npath = "{URL_PATH}"\nredirect = "{target}"\n'.encode()}
        )
        result = cluster.run_command("settings", cluster.directory / "settings.toml")
        require_condition(result.returncode == 0, result.output)

    with Cluster() as cluster:
        content = create_content(1, MIB)
        cluster.publish_files({FILE_NAME: content, "retired/index.html": PAGE})
        proxy = CuttingProxy(cluster.edges[0]["port"])
        proxy.set_fault(400_000, retire_release)
        output_path = cluster.directory / "a.iso"
        options = ["--no-proxy", "--waitretry=0", "--ca-certificate", cluster.ca_certificate, "-O", output_path]
        result = run_text_program("wget", *options, f"https://localhost:{proxy.port}{URL_PATH}")
        require_condition(proxy.has_cut, "the connection was not cut")
        output = output_path.read_bytes()
        assert result.returncode != 0 or output in (content, PAGE), (
            f"wget exits with {result.returncode} and leaves {len(output)} bytes; they end with the page: {output.endswith(PAGE)}"
        )
