"""PUB-16, P3: the versions of a path that changes more than once a second share a date once its dates are an hour ahead.

No response carries that date until its last version has it, but `export` writes it, and a client without a date uses its clock.
"""

import email.utils
import itertools
import os
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, run_checked
from regressions.support.http_client import fetch_when_available
from regressions.support.programs import run_text_program
from regressions.support.waiting import wait_until

MAX_DATE_LEAD, MODIFICATION_TIME = 3600, 1_600_000_000


def advance_index_date(cluster):
    """Dates /index an hour ahead, as 3,600 publishes in quick succession do."""
    clock = AdjustableClock(cluster, cluster.origins)
    cluster.environment = clock.environment
    clock.set_offset(MAX_DATE_LEAD + 5)
    for version in (-1, -2):
        publish_version(cluster, version)
    clock.set_offset(0)


def publish_version(cluster, version):
    """All versions have one size and one modification time, so each is dated by its publish."""
    content, source_directory = b"%08d" % version, cluster.directory / "source"
    write_files(source_directory, {"index": content})
    os.utime(source_directory / "index", (MODIFICATION_TIME, MODIFICATION_TIME))
    run_checked(cluster, "publish", source_directory, "--checksum")
    return content


def get_index_date(cluster):
    date = fetch_when_available(cluster, "/index")[1].get("last-modified")
    return date and email.utils.parsedate_to_datetime(date).timestamp()


@pytest.mark.bug("W800")
def test_rsync_copies_each_exported_version(deployed_cluster):
    """Trigger: rsync copies the exports of successive generations. Got: it skips a version of equal size and time.

    --control leaves the dates near the clock.
    """
    cluster, contents, stale_generations = deployed_cluster, {}, []
    if not IS_CONTROL:
        advance_index_date(cluster)
    for version in range(30):
        content = publish_version(cluster, version)
        contents[get_generation(cluster)] = content
    for generation, content in contents.items():
        output_directory, copy_directory = cluster.directory / f"export-{generation}", cluster.directory / "copy"
        run_checked(cluster, "export", output_directory, "--generation", generation)
        run_text_program("rsync", "-a", f"{output_directory}/", copy_directory, check=True)
        if (copy_directory / "index").read_bytes() != content:
            stale_generations.append(generation)
    assert not stale_generations, f"rsync kept an earlier version at generations {stale_generations}"


@pytest.mark.bug("W801", xfail=True)
def test_undated_copy_is_not_validated(deployed_cluster):
    """Trigger: a client whose clock is over an hour fast gets a version without a date, and dates its copy by that clock.

    Got: 304 once a later version has that date. In --control the client's clock is right.
    """
    cluster, versions = deployed_cluster, itertools.count()
    advance_index_date(cluster)

    def fetch_new_version():
        publish_version(cluster, next(versions))
        return fetch_when_available(cluster, "/index")

    response = wait_until(lambda: (new := fetch_new_version()) and "last-modified" not in new[1] and new, 20, 0)
    require_condition(response, "every version got a date")
    latest_date = wait_until(lambda: get_index_date(cluster), 30)
    require_condition(latest_date, "the last version got no date")
    copy_date = email.utils.formatdate(time.time() if IS_CONTROL else latest_date + 3, usegmt=True)
    for _ in range(5):
        publish_version(cluster, next(versions))
        require_condition(wait_until(lambda: get_index_date(cluster), 30), "a version got no date")
        status = fetch_when_available(cluster, "/index", {"If-Modified-Since": copy_date})[0]
        assert status == 200, f"the copy {response[2]!r} of {copy_date} got status {status}"
