"""HTTP-4: a client with OkHttp's fields and `Accept: */*` gets the whole file in place of 304.

Trigger: `If-Modified-Since` has the current date, beside `Connection: Keep-Alive`, `Accept-Encoding: gzip` and `Accept: */*`.
Expected, as in release 0.3.0: 304. Got: 200, because those fields count as wget's in any order.
--control omits `Accept`.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B43")
def test_gzip_client_is_taken_for_wget():
    with ConsensusCluster() as cluster:
        cluster.publish_files({"index": b"content"})
        headers = {"If-Modified-Since": cluster.fetch_path("/index")[2]["Last-Modified"]}
        headers |= {} if IS_CONTROL else {"Accept": "*/*"}
        headers |= {
            "Host": "localhost",
            "Connection": "Keep-Alive",
            "Accept-Encoding": "gzip",
            "User-Agent": "okhttp/4.12",
        }
        status = cluster.fetch_path("/index", headers=headers)[0]
    assert status == 304, f"the revalidation got {status}"
