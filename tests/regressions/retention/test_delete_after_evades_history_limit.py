"""PUB-24 (X22): `--delete-after` evades `max_former_paths` and `max_former_symlink_size`.

Trigger: a publisher, limited to 100 former paths and 100 kB of symlinks, publishes 200 new names in each of 6 rounds with
`--delete-after 1s`. The leader removes the previous ones, and is charged for them.
Expected: a refusal. --control uses `--delete`.
"""

import shutil

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import enroll_publisher
from regressions.support.waiting import wait_until

LIMITS = ["publishing.max_former_paths=100", "publishing.max_former_symlink_size=100kB"]
DELETION = ["--delete"] if IS_CONTROL else ["--delete-after", "1s"]


@pytest.mark.bug("X33")
def test_delete_after_evades_history_limit():
    with Cluster(origin_settings=LIMITS) as cluster:
        source, config = cluster.directory / "tenant", enroll_publisher(cluster, "tenant", "/tenant")
        for round_index in range(6):
            shutil.rmtree(source, ignore_errors=True)
            write_files(source, {f"file-{round_index}-{index}": b"x" for index in range(100)})
            for index in range(100):
                (source / f"link-{round_index}-{index}").symlink_to("/".join(["x" * 249] * 16))
            result = cluster.run_command(
                "publish", source, "--prefix", "/tenant", "--max-delete", 1000, *DELETION, config=config
            )
            log_line(result.output[-200:])
            if result.returncode:
                assert "max_former" in result.output, f"publish {round_index} exited with {result.returncode}"
                return
            wait_until(lambda: "expires" not in cluster.run_command("ls", "/tenant").output, 20, 0.5)
        pytest.fail("500 files and 2 MB of symlinks were removed, and no publish was refused")
