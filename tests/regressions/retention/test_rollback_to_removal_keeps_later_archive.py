"""PUB-13: `rollback N` without `--prefix` must not delete an archive that began after N.

Trigger: generation N is a `remove` in /debian. Another job then publishes /fedora.
Expected: the rollback is refused. Release 0.4.0 exits with 0 and removes /fedora.
"""

from regressions.support.commands import run_checked
from regressions.support.http_client import fetch_path


def test_rollback_to_removal_keeps_later_archive(cluster):
    cluster.publish_files({"index": b"debian", "old": b"old"}, "--prefix", "/debian")
    generation = run_checked(cluster, "remove", "/debian/old").stdout.split()[1]
    cluster.publish_files({"index": b"fedora"}, "--prefix", "/fedora")
    result = cluster.run_command("rollback", generation)
    assert (result.returncode, fetch_path(cluster, "/fedora/index")[0]) == (1, 200), result.output
    assert "several archives" in result.output
