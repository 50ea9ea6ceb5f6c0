"""BAK-3 (L10): `backup --verify` of another site deletes all content of a backup whose catalog is damaged.

Expected: a refusal, or the content stays.
Got: exit 0, and no blob of the first site remains.

--control leaves the catalog intact.
"""

import tempfile
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import Cluster, create_content
from regressions.support.commands import run_checked


@pytest.mark.bug("B16")
def test_verify_with_damaged_catalog_erases_other_site():
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with Cluster() as cluster:
            cluster.publish_files({f"pool/{index}": create_content(index, 1000) for index in range(20)})
            run_checked(cluster, "backup", directory)
        if not IS_CONTROL:
            catalog = bytearray((directory / "catalog").read_bytes())
            catalog[0] ^= 1
            (directory / "catalog").write_bytes(catalog)
        with Cluster() as cluster:
            result = cluster.run_command("backup", directory, "--verify")
        blob_count = len(list(directory.glob("blobs/??/*-1000")))
    assert blob_count == 20, f"exit {result.returncode}; {blob_count} of 20 blobs of the first site remain"
