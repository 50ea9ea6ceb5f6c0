"""PUB-16: the same content keeps its date, and first content gets its mtime unless that is in the future.

Triggers: (1) a file with mtime 0, as in OSTree repositories; (2) a new file in a directory whose path was a symlink at any
earlier time; (3) a file there that is removed and published again; (4) a symlink that is removed and published again.
Expected: Last-Modified is the mtime in 1 and 2, and stays in 3 and 4. Got: the time of the publish in each case.
--files leaves out trigger 4. --moved gives that symlink another target first.
That case is a limit: see journal/bugs/b15-last-modified.md.
--control uses mtime 1, a directory that never was a symlink, and removes no symlink.
"""

import email.utils
import os

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL
from regressions.support.cluster import Cluster, write_files
from regressions.support.commands import run_checked
from regressions.support.http_client import get_response

MODIFICATION_TIME = 1_700_000_000


@pytest.mark.bug("B15")
@pytest.mark.bug("B15", "--files")
@pytest.mark.bug("B15", "--moved", xfail=True)
def test_last_modified_ignores_mtime_and_history():
    with Cluster() as cluster:
        source_directory, dates = cluster.directory / "archive", {}

        def write_file(name, modification_time=MODIFICATION_TIME):
            write_files(source_directory, {name: name.encode()})
            os.utime(source_directory / name, (modification_time,) * 2)

        def publish_archive():
            run_checked(cluster, "publish", source_directory, "--prefix", "/archive", "--delete")

        def get_date(name):
            return int(
                email.utils.parsedate_to_datetime(
                    get_response(cluster, f"/archive/{name}")[1]["last-modified"]
                ).timestamp()
            )

        write_file("object", int(IS_CONTROL))
        write_file("v1/image")
        if "--moved" in ARGUMENTS and not IS_CONTROL:
            (source_directory / "alias").symlink_to("v0")
            publish_archive()
            (source_directory / "alias").unlink()
        (source_directory / "alias").symlink_to("v1")
        if not IS_CONTROL:
            (source_directory / "stable").symlink_to("v1")
        publish_archive()
        dates["mtime 0"] = (int(IS_CONTROL), get_date("object"))

        (source_directory / "stable").unlink(missing_ok=True)
        write_file("stable/first")
        publish_archive()
        write_file("stable/new")
        publish_archive()
        dates["new file below a former symlink"] = (MODIFICATION_TIME, get_date("stable/new"))

        earlier_dates = get_date("stable/new"), get_date("alias/image")
        run_checked(
            cluster,
            "remove",
            "/archive/stable/new",
            *([] if IS_CONTROL or "--files" in ARGUMENTS else ["/archive/alias"]),
        )
        publish_archive()
        dates["file published again"] = (earlier_dates[0], get_date("stable/new"))
        dates["symlink published again"] = (earlier_dates[1], get_date("alias/image"))
        mismatches = {name: pair for name, pair in dates.items() if pair[0] != pair[1]}
        assert not mismatches, f"(expected, actual) Last-Modified that differ: {mismatches}"
