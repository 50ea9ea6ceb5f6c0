"""BAK-5, PUB-14: `restore --takedown PATH` withdraws whatever the backup has at PATH, at every path, without a word.

Trigger: after the backup, a bad file is published at /latest.iso and taken down. The site is restored with `--takedown /latest.iso`,
as docs/backup.md says, and the source is published again (step 4).
Expected: a refusal, or the good file stays at /releases/1.iso, which was never named.
Got: exit 0; /releases/1.iso is 404, and /latest.iso serves the content that was taken down.
--generation: the bad file was replaced before the backup, and taken down after it with `--generation N`.
--control takes the backup while the bad file is current.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line
from regressions.support.cluster import Cluster
from regressions.support.commands import erase_origins, run_checked, start_origins
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("W22")
def test_restore_takedown_withdraws_other_content():
    with Cluster() as cluster:
        directory, uses_generation = cluster.directory / "backup", "--generation" in ARGUMENTS and not IS_CONTROL
        cluster.publish_files({"latest.iso": b"good", "releases/1.iso": b"good"})
        run_checked(cluster, "backup", directory)
        generation = cluster.publish_files({"latest.iso": b"bad"}).stdout.split()[1]
        if uses_generation:
            cluster.publish_files({"latest.iso": b"good"})
        if IS_CONTROL or uses_generation:
            run_checked(cluster, "backup", directory)
        run_checked(cluster, "takedown", "/latest.iso", *(["--generation", generation] if uses_generation else []))
        erase_origins(cluster)
        result = cluster.run_command(
            "restore", "--replace-site", directory, "--takedown", "/latest.iso", config=cluster.origins[0]["config"]
        )
        log_line(result.output)
        if result.returncode:
            assert not IS_CONTROL, "the restore was refused"
            return
        start_origins(cluster)
        if uses_generation:
            run_checked(cluster, "rollback", generation)
        else:
            cluster.publish_files({"latest.iso": b"bad", "releases/1.iso": b"good"})
        good_status, bad_status = (
            fetch_when_available(cluster, path)[0] for path in ("/releases/1.iso", "/latest.iso")
        )
    assert (good_status, bad_status) == (200, 404), (
        f"the file that was never taken down has status {good_status}, and the one that was has {bad_status}"
    )
