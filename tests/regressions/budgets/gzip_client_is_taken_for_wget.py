"""HTTP-4: a client with OkHttp's fields and `Accept: */*` gets the whole file in place of 304.

Trigger: `If-Modified-Since` has the current date, beside `Connection: Keep-Alive`, `Accept-Encoding: gzip` and `Accept: */*`.
Expected, as in release 0.3.0: 304. Got: 200, because those fields count as wget's in any order.
--control omits `Accept`.
"""

from consensus_helpers import IS_CONTROL, ConsensusCluster
from harness import report_result

with ConsensusCluster() as cluster:
    cluster.publish_files({"index": b"content"})
    headers = {"If-Modified-Since": cluster.fetch_path("/index")[2]["Last-Modified"]}
    headers |= {} if IS_CONTROL else {"Accept": "*/*"}
    headers |= {"Host": "localhost", "Connection": "Keep-Alive", "Accept-Encoding": "gzip", "User-Agent": "okhttp/4.12"}
    status = cluster.fetch_path("/index", headers=headers)[0]
report_result(status == 304, f"the revalidation got {status}")
