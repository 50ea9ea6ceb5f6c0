"""HTTP-4, DIG-1, P4 (W48): `curl --etag-compare --etag-save` through a proxy. The first run is cut, and two more follow.

Expected, as at the site itself: 200 with the whole file, and then 304.
`nginx`: a reverse proxy that uses HTTP/1.1 and adds no field drops the trailer, so every run downloads the file.
This case has no cut, and --control adds `X-Forwarded-For`. With --cut, it checks only that the file becomes complete.
--override has the site's settings put the tag in the head.
`splitkey`: `splitkey proxy` must not send the tag in the head, or later runs keep the prefix. --control has no cut.
"""

import contextlib

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.commands import apply_settings
from regressions.support.programs import run_nginx, run_program, start_splitkey_proxy
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("B60", "nginx", xfail=True)
@pytest.mark.bug("B60", "nginx", "--cut")
@pytest.mark.bug("B60", "nginx", "--override")
@pytest.mark.bug("W59", "splitkey")
def test_etag_trailer_behind_proxy():
    CONTENT = create_content(0, 2 * MIB)

    with Cluster() as cluster, contextlib.ExitStack() as stack:
        cluster.publish_files({"image": CONTENT})
        if "--override" in ARGUMENTS:
            apply_settings(cluster, '[[location]]\nprefix = "/"\nclient = [{ saves_etag_early = false }]\n')
        address = cluster.edges[0]["https_address"]
        if ARGUMENTS[0] == "nginx":
            field = "proxy_set_header X-Forwarded-For $remote_addr;" if IS_CONTROL else ""
            directives = f"location / {{ proxy_pass https://{address}; proxy_http_version 1.1; {field} }}"
            proxy, is_cut = (
                TruncatingProxy(stack.enter_context(run_nginx(cluster, directives))[0]),
                "--cut" in ARGUMENTS,
            )
            url = f"https://localhost:{proxy.port}/image"
        else:
            proxy, is_cut = (
                TruncatingProxy(start_splitkey_proxy(cluster, "--edge", address, "localhost")),
                not IS_CONTROL,
            )
            url = f"http://127.0.0.1:{proxy.port}/image"
        proxy.schedule_cuts(MIB, cut_count=int(is_cut))
        command = ["curl", "--noproxy", "*", "-fsO", "--cacert", cluster.ca_certificate, "-w", "%{http_code}", url]
        command += ["--etag-compare", "etag", "--etag-save", "etag"]
        results = [run_program(*command, cwd=cluster.directory) for _ in range(3)]
        require_condition([bool(result.returncode) for result in results] == [is_cut, False, False], results)
        saved = (cluster.directory / "image").read_bytes()
    statuses = [result.output for result in results]
    has_expected_status = statuses[-1] == "304" or "--cut" in ARGUMENTS
    assert saved == CONTENT and has_expected_status, f"statuses {statuses}; {len(saved)} of {len(CONTENT)} bytes"
