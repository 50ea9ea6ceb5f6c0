"""HTTP-12: responses differ from nginx's only as the "Differences" table lists.

Trigger: a range from offset 0, or a suffix range, of a file of 0 bytes. `--control` uses a file of 1 byte.
Expected: nginx's status, 200. A downstream nginx with `slice` sends such a range for every plain GET.
Got: 416, which that cache passes on to a client that sent no `Range`.

It needs an nginx with `ngx_http_slice_module`, such as Debian's.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.programs import run_nginx, run_text_program


@pytest.mark.bug("B17")
def test_empty_file_range_is_refused():
    files, statuses = {"Packages": b"x" if IS_CONTROL else b""}, {}
    with Cluster() as cluster:

        def get_status(port, *arguments):
            return run_text_program(
                "curl",
                "--silent",
                "--noproxy",
                "*",
                "--cacert",
                cluster.ca_certificate,
                "--output",
                "/dev/null",
                "--write-out",
                "%{http_code}",
                *arguments,
                f"https://localhost:{port}/Packages",
            ).stdout

        cluster.publish_files(files)
        write_files(cluster.directory / "tree", files)
        with run_nginx(cluster, f"root {cluster.directory}/tree;") as (nginx_port, _):
            for server, port in (("nginx", nginx_port), ("splitkey", cluster.edges[0]["port"])):
                statuses[server] = {
                    byte_range: get_status(port, "--range", byte_range)
                    for byte_range in ("0-", "0-0", "0-1048575", "-100")
                }
                location = f"location / {{ slice 1m; proxy_set_header Range $slice_range; proxy_http_version 1.1; proxy_pass https://127.0.0.1:{port}; }}"
                with run_nginx(cluster, location) as (slice_port, _):
                    statuses[server]["plain GET through slice"] = get_status(slice_port)
    assert statuses["splitkey"] == statuses["nginx"], str(statuses)
