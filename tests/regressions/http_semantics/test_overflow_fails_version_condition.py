"""HTTP-4, HTTP-15: a range with the file's current `ETag` in `If-Match` gets 412 once the passthrough budget is low.

The origin redirects the request to the overflow server, which has the same file under a tag of its own. A client that names
its version as docs/http.md advises is thus told that an immutable file has changed. In the control, the budget suffices.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_nginx, run_program


@pytest.mark.bug("W614", xfail=True)
def test_overflow_fails_version_condition():
    files = {"packages/a.whl": create_content(1, 30 * MIB)}
    with Cluster(origin_settings=() if IS_CONTROL else ("admission.passthrough_burst=64MiB",)) as cluster:
        cluster.publish_files(files, "--immutable", "/packages")
        write_files(cluster.directory / "copy", files)
        with run_nginx(cluster, f"root {cluster.directory}/copy; ssl_protocols TLSv1.3;") as (port, _):
            location = f'prefix = "/packages"\noverflow_redirect = "https://localhost:{port}/packages"'
            apply_settings(cluster, f"[[location]]\n{location}\n")
            url = f"https://localhost:{cluster.edges[0]['port']}/packages/a.whl"
            curl = [
                "curl",
                "-sSL",
                "--tlsv1.3",
                "--noproxy",
                "*",
                "--cacert",
                cluster.ca_certificate,
                "-o",
                "/dev/null",
            ]
            etag = run_program(*curl, "--head", "-w", "%header{etag}", url).output
            require_condition(etag.startswith('"'), f"expected an entity tag, found {etag!r}")
            status = run_program(*curl, "--range", "1000-", "-H", f"If-Match: {etag}", "-w", "%{http_code}", url).output
            assert status in ("206", "503")
