"""PUB-3: a repeat with `--if-generation N` never undoes a later publish. REP-4: a generation is confirmed at most once.

Trigger: a job that is based on generation N fails because all origins are lost. The site is restored from a backup of generation
N - 1, and the operator publishes a newer tree, as backup.md says. The job is then repeated with `--if-generation N`.
`--control` restarts the origin from its own disk instead of restoring it.
Expected: exit code 3, and the newer tree stays.
Got: the newer tree is confirmed as generation N again, so the repeat exits with 0 and replaces it.
"""

import re
import shutil

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.programs import run_text_program


def get_generation(result):
    return int(re.search(r"generation (\d+) confirmed", result.output)[1])


@pytest.mark.bug("L17")
def test_restore_reuses_generation_numbers():
    with Cluster() as cluster:
        origin, edge, backup_directory = cluster.origins[0], cluster.edges[0], cluster.directory / "backup"
        cluster.publish_files({"Release": b"version 1"})
        require_condition(cluster.run_command("backup", backup_directory).returncode == 0, "the backup failed")
        base_generation = get_generation(cluster.publish_files({"Release": b"version 2"}))
        write_files(cluster.directory / "job", {"Release": b"version 3"})
        job = ("publish", cluster.directory / "job", "--if-generation", base_generation)
        cluster.kill_node(origin)
        require_condition(
            cluster.run_command(*job, "--timeout", "1s").returncode != 0, "the job succeeded without an origin"
        )
        if not IS_CONTROL:
            shutil.rmtree(origin["data_directory"])
            require_condition(
                cluster.run_command("restore", "--replace-site", backup_directory, config=origin["config"]).returncode
                == 0,
                "the restore failed",
            )
        cluster.start_node(origin)
        cluster.wait_until_ready(origin)
        later_generation = get_generation(cluster.publish_files({"Release": b"version 4"}))
        exit_code = cluster.run_command(*job).returncode
        cluster.wait_until_ready(edge)
        body = run_text_program(
            "curl",
            "--silent",
            "--fail",
            "--retry",
            "5",
            "--retry-all-errors",
            "--noproxy",
            "*",
            "--cacert",
            cluster.ca_certificate,
            f"https://localhost:{edge['port']}/Release",
            check=True,
        ).stdout
    assert exit_code != 0 and body == "version 4", (
        f"version 2 was generation {base_generation} and version 4 generation {later_generation}; "
        f"the repeat with --if-generation {base_generation} exited with {exit_code}, and the site serves {body!r}"
    )
