"""HTTP-12: with the registry settings of docs/migration.md, an OCI image index has a manifest's `Content-Type`.

Trigger: a tag names an index. --control publishes only manifests.
Expected: each file's `mediaType`, for `HEAD` too, and after a publish has changed the kind of a tag.
"""

import json
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import apply_settings
from regressions.support.http_client import open_connection

GUIDE_PATH = Path(__file__).parents[3] / "docs/migration.md"
MEDIA_TYPES = [
    "application/vnd.oci.image.manifest.v1+json",
    "application/vnd.oci.image.index.v1+json",
    "application/vnd.docker.distribution.manifest.list.v2+json",
]


@pytest.mark.bug("B101")
def test_oci_index_media_type(cluster):
    apply_settings(cluster, GUIDE_PATH.read_text().split("```toml")[1].split("```")[0])
    for padding_length in 0, 1_000_000:
        for media_type in MEDIA_TYPES[:1] if IS_CONTROL else MEDIA_TYPES:
            content = json.dumps({"annotations": {"a": "a" * padding_length}, "mediaType": media_type}).encode()
            cluster.publish_files({"v2/app/manifests/latest": content})
            connection = open_connection(cluster, 30)
            for method, expected_body in ("HEAD", b""), ("GET", content):
                connection.request(method, "/v2/app/manifests/latest")
                response = connection.getresponse()
                assert (response.status, response.getheader("Content-Type")) == (200, media_type)
                assert response.read() == expected_body
            connection.close()
