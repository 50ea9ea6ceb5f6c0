"""PUB-2: any other publish at the same prefix discards the uploads of a failed one.

Trigger: a publish fails late in its upload, and a small publish of another path with the same credential and prefix
commits before it is run again. The case shortens `audit_interval`.
Expected: the uploads are kept for `publication_timeout`, so the second run sends only the rest.
Got: it sends everything.
--control leaves out the small publish.
"""

import json
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, start_command, write_files
from regressions.support.commands import run_checked
from regressions.support.tcp_proxies import ThrottledLinks
from regressions.support.waiting import wait_until

# Each file is a pack, and a publish sends eight packs at once.
FILE_COUNT, FILE_SIZE = 12, 33 * MIB
AUDIT_SECONDS = 3


@pytest.mark.bug("B605", xfail=True)
def test_other_publish_discards_interrupted_upload(tmp_path):
    with Cluster(origin_settings=("publishing.audit_interval=200ms",)) as cluster:
        write_files(tmp_path, {f"{index:02}.iso": create_content(index, FILE_SIZE) for index in range(FILE_COUNT)})
        links = ThrottledLinks(cluster, 60 * MIB)
        publish = start_command(cluster, "publish", tmp_path, "--prefix", "/pypi", config=links.config)
        require_condition(wait_until(lambda: links.byte_counts[0] > FILE_SIZE, 60), "the upload did not start")
        (tmp_path / f"{FILE_COUNT - 1}.iso").touch()
        output = publish.communicate(timeout=120)[0]
        require_condition(publish.returncode == 1 and "changed while it was read" in output, output)

        if not IS_CONTROL:
            cluster.publish_files({"index": b"index"}, "--prefix", "/pypi")
        time.sleep(AUDIT_SECONDS)
        result = json.loads(run_checked(cluster, "publish", tmp_path, "--prefix", "/pypi", "--json").stdout)
        assert result["uploaded_blobs"] < FILE_COUNT, result
