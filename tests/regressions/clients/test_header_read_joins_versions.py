"""HTTP-12: a reader with random access joins the trailer of one version and the header of the next.

Trigger: a URL's first replacement falls between the two reads, which have no validator. Release 0.4.0 refused the second,
and nginx serves it. Expected: a refusal. Got: the new header. --control replaces nothing.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.http_client import get_response


@pytest.mark.bug("W102")
def test_header_read_joins_versions(cluster):
    content = create_content(1, MIB)
    cluster.publish_files({"table": content})
    status, _, trailer = get_response(cluster, "/table", {"Range": "bytes=-100"})
    require_condition((status, trailer) == (206, content[-100:]), f"the first read got status {status}")
    if not IS_CONTROL:
        cluster.publish_files({"table": create_content(2, MIB)})
    status, _, header = get_response(cluster, "/table", {"Range": "bytes=0-99"})
    assert status == 412 or header == content[:100], "the header is of another version than the trailer"
