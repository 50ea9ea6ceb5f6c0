"""P4, HTTP-12: behind nginx's `slice`, urllib takes the first slice of a replaced file for all of it.

Trigger: the URL has had other content, so the origin serves the first slice as a header and refuses the second.
Expected, as in release 0.4.0: an error or the whole file. Got: status 200 and a prefix, without an exception.
--short has slices no longer than a header. --control never replaces the file.
"""

import contextlib
import urllib.error
import urllib.request

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_nginx


@pytest.mark.bug("W100")
@pytest.mark.bug("W102", "--short")
def test_slice_cache_cuts_replaced_file(cluster):
    content = create_content(2, 3 * MIB)
    if not IS_CONTROL:
        cluster.publish_files({"image": create_content(1, 3 * MIB)})
    cluster.publish_files({"image": content})
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=cluster.tls_context)
    )
    for slice_size in ["32k"] if "--short" in ARGUMENTS else ["1m", "256k", "64k"]:
        directives = (
            f"location / {{ slice {slice_size}; proxy_set_header Range $slice_range; "
            f"proxy_pass https://127.0.0.1:{cluster.edges[0]['port']}; }}"
        )
        with run_nginx(cluster, directives) as (port, _):
            try:
                response = opener.open(f"https://localhost:{port}/image", timeout=60)
            except urllib.error.HTTPError as error:
                assert (error.code, IS_CONTROL) == (412, False)
                continue
            with contextlib.closing(response):
                body = b"".join(iter(lambda response=response: response.read(65536), b""))
            is_whole = body == content
            assert is_whole, f"with slices of {slice_size}, urllib accepted {len(body)} of {len(content)} bytes"
