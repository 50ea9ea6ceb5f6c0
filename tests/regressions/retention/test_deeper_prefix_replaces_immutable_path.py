"""PUB-12: a publish whose `--prefix` is below a removed immutable path makes that path a directory.

The same tree is refused when it is published from the archive's root, which `--control` does.
"""

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import write_files
from regressions.support.consensus import ConsensusCluster


@pytest.mark.bug("B705")
def test_deeper_prefix_replaces_immutable_path():
    with ConsensusCluster(origin_settings=["concentrate_load=true"]) as cluster:
        cluster.publish_files({"pool/tool": b"1", "pool/other": b"2"}, "--prefix", "/repo", "--immutable", "/repo/pool")
        require_condition("immutable" in cluster.fetch_path("/repo/pool/tool")[2]["Cache-Control"], "not immutable")
        require_condition(cluster.run_command("remove", "/repo/pool/tool").returncode == 0, "remove failed")
        source = cluster.directory / "source"
        write_files(source, {"pool/tool/v2/tool": b"3"})
        subdirectory = "" if IS_CONTROL else "/pool/tool/v2"
        result = cluster.run_command("publish", f"{source}{subdirectory}", "--prefix", f"/repo{subdirectory}")
        status = cluster.fetch_path("/repo/pool/tool")[0]
        assert (result.returncode, status) == (1, 404), result.output
