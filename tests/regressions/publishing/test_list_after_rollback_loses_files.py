"""PUB-30, PUB-11: after the manual's rollback, its `--itemized-from` recipe lets files of the current index expire.

A sync adds a good package and a bad one. The operator runs both commands of "Undoing a bad publish", upstream replaces
the bad package, and the job runs the recipe of "Publishing a list of changes". Every command exits with 0 and no warning.
Expected: the site has every file that its new index names, or the list is refused. Got: the good package gives 404
once the rollback's `--delete-after` has passed, because rsync never lists it again.
--control leaves out the rollback.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, run_checked
from regressions.support.http_client import get_response

DELETE_AFTER_SECONDS = 5
ARCHIVE_OPTIONS = ("--prefix", "/debian", "--delete-after", f"{DELETE_AFTER_SECONDS}s")


def write_upstream(directory, names):
    for path in directory.glob("pool/*"):
        if f"pool/{path.name}" not in names:
            path.unlink()
    write_files(directory, {name: name.encode() for name in names if not (directory / name).exists()})
    write_files(directory, {"Packages": "\n".join(names).encode()})


def run_sync_job(cluster, upstream, source):
    list_path = cluster.directory / "changes"
    with open(list_path, "ab") as list_file:
        command = ["rsync", "-aH", "--delete", "--itemize-changes", "--no-motd", f"{upstream}/", f"{source}/"]
        subprocess.run(command, stdout=list_file, check=True)
    result = cluster.run_command("publish", source, *ARCHIVE_OPTIONS, "--itemized-from", list_path)
    log_line(result.output)
    if result.returncode == 0:
        list_path.unlink()
    return result


@pytest.mark.bug("W618", xfail=True)
def test_list_after_rollback_loses_files(cluster):
    upstream, source = cluster.directory / "upstream", cluster.directory / "source"
    source.mkdir()
    write_upstream(upstream, ["pool/base_1.deb"])
    require_condition(run_sync_job(cluster, upstream, source).returncode == 0, "the first sync failed")
    good_generation = get_generation(cluster)
    write_upstream(upstream, ["pool/base_1.deb", "pool/good_1.deb", "pool/bad_1.deb"])
    require_condition(run_sync_job(cluster, upstream, source).returncode == 0, "the second sync failed")
    if not IS_CONTROL:
        run_checked(cluster, "rollback", good_generation, *ARCHIVE_OPTIONS, "--hold")
        run_checked(cluster, "hold", "--release", "/debian")
    write_upstream(upstream, ["pool/base_1.deb", "pool/good_1.deb", "pool/bad_1+fixed.deb"])
    result = run_sync_job(cluster, upstream, source)
    if result.returncode != 0:
        return
    time.sleep(DELETE_AFTER_SECONDS + 5)
    names = get_response(cluster, "/debian/Packages")[2].decode().split()
    statuses = {name: get_response(cluster, f"/debian/{name}")[0] for name in names}
    assert set(statuses.values()) == {200}, f"the index names {statuses}; the last publish printed: {result.output}"
