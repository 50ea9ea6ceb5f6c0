"""HTTP-7, HTTP-8: accepted settings silently do not apply.

Triggers: an empty alternative in `{}`; `[]` and `?` with a non-ASCII character; a `path` location that sets only Content-Type
on a directory whose index file has a Content-Encoding. --control writes equivalent settings without these.
"""

import asyncio

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings
from regressions.support.http_client import Connection

PATTERNS = ["/{private,private-old}/", "/café/", "/xé/"] if IS_CONTROL else ["/private{,-old}/", "/caf[eé]/", "/x?/"]


@pytest.mark.bug("W26")
def test_pattern_locations_do_not_match(cluster):
    cluster.publish_files({name: b"content" for name in ("private/file", "café/file", "xé/file", "docs/index.gz")})
    apply_settings(
        cluster,
        "".join(f'[[location]]\npattern = "{pattern}"\nlistings = false\n' for pattern in PATTERNS)
        + f"""
[[location]]
prefix = "/docs"
index = "index.gz"
[[location]]
pattern = "/docs/*.gz"
headers.Content-Encoding = "gzip"
[[location]]
path = "{"/docs/index.gz" if IS_CONTROL else "/docs/"}"
headers.Content-Type = "text/html"
""",
    )

    async def get_response(path):
        return await (await Connection.open(cluster, cluster.edges[0])).get_response(path)

    failures = [
        f"{path} is listed"
        for path in ("/private/", "/caf%C3%A9/", "/x%C3%A9/")
        if asyncio.run(get_response(path))[0] != 403
    ]
    if asyncio.run(get_response("/docs/"))[1].get("content-encoding") != "gzip":
        failures.append("/docs/ lacks its index file's Content-Encoding")
    assert not failures, "; ".join(failures) or "all locations apply"
