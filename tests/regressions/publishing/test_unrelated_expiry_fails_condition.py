"""PUB-3: the end of another archive's `--delete-after` period fails `--if-generation`.

Trigger: two files of /pub expire together. Their removal has the prefix /pub, which overlaps the archive /pub/docs.
Expected: a publish of /pub/docs with `--if-generation` commits, since no command has touched it. Got: exit 3, which
after exit 4 tells the operator that the first run has committed.
--control lets one file expire.
"""

import json

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.http_client import get_response_status
from regressions.support.waiting import wait_until


@pytest.mark.bug("B609", xfail=True)
def test_unrelated_expiry_fails_condition(cluster, tmp_path):
    omitted_files = {"a": b"a"} if IS_CONTROL else {"a": b"a", "b": b"b"}
    cluster.publish_files({"index": b"index", **omitted_files}, "--prefix", "/pub")
    cluster.publish_files({"index": b"index"}, "--prefix", "/pub", "--delete-after", "5s")
    result = cluster.publish_files({"page": b"old"}, "--prefix", "/pub/docs", "--json")
    generation = json.loads(result.stdout)["generation"]
    require_condition(get_response_status(cluster, "/pub/a") == 200, "/pub/a expired before the last publish")
    require_condition(wait_until(lambda: get_response_status(cluster, "/pub/a") == 404, 30), "/pub/a did not expire")

    write_files(tmp_path, {"page": b"new"})
    result = cluster.run_command("publish", tmp_path, "--prefix", "/pub/docs", "--if-generation", generation)
    assert result.returncode == 0, result.output
