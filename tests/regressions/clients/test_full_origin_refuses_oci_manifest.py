"""REP-12: with `oci_manifests`, an origin answers 503 for a manifest that only the other origins have.

Trigger: the edge reaches only an origin whose blob disk is full. Expected: each manifest with its type, as for any other file.
--control leaves room on the disk.
"""

import json

import pytest

from regressions.support.blob_disks import make_origin_full
from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB
from regressions.support.commands import apply_settings
from regressions.support.consensus import ConsensusCluster
from regressions.support.http_client import fetch_path

MEDIA_TYPE = "application/vnd.oci.image.index.v1+json"


@pytest.mark.bug("H160")
def test_full_origin_refuses_oci_manifest():
    manifests = {
        f"/v2/app/manifests/{length}": json.dumps({"padding": "a" * length, "mediaType": MEDIA_TYPE}).encode()
        for length in (0, 300 * KIB, 3 * MIB)
    }
    with ConsensusCluster(3, 1) as cluster:
        origin, (edge,) = cluster.origins[-1], cluster.edges
        apply_settings(cluster, '[[location]]\npattern = "/v2/**/manifests/*"\noci_manifests = true')
        if not IS_CONTROL:
            make_origin_full(cluster, origin)
        cluster.attach_edge(edge, [origin])
        cluster.publish_files(manifests)
        require_condition(cluster.fetch_until_answered("/hello.txt", 30)[0] == 200, "the site does not serve")
        for path, content in manifests.items():
            for method, expected_body in ("HEAD", b""), ("GET", content):
                status, fields, body = fetch_path(cluster, path, method=method)
                assert (status, fields["content-type"], body == expected_body) == (200, MEDIA_TYPE, True), path
