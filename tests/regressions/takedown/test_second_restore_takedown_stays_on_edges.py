"""PUB-15, BAK-5: edges never delete content that `restore --takedown` withdraws, if the lost cluster's takedown version was ahead.

Trigger: a restore dates the catalog an hour ahead; `takedown /a`; within the hour, a second restore with `--takedown /a --takedown /b`.
Expected: /b leaves the edge's disk within about 5 s. --control leaves out the first restore.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import restore_site, run_checked
from regressions.support.http_client import fetch_when_available


@pytest.mark.bug("X28")
def test_second_restore_takedown_stays_on_edges(cluster):
    content = create_content("b", 3 * MIB)

    directory = cluster.directory / "backup"

    def is_cached():
        return any(
            content[2 * MIB + 100 :][:64] in path.read_bytes()
            for path in Path(cluster.edges[0]["data_directory"]).rglob("*")
            if path.is_file()
        )

    cluster.publish_files({"a": b"a", "b": content})
    run_checked(cluster, "backup", directory)
    if not IS_CONTROL:
        restore_site(cluster, directory)
    run_checked(cluster, "takedown", "/a")
    for _ in range(5):
        fetch_when_available(cluster, "/b")
    time.sleep(11)
    require_condition(is_cached(), "/b is not on the edge's disk")
    restore_site(cluster, directory, "--takedown", "/a", "--takedown", "/b")
    time.sleep(16)
    has_content = is_cached()
    assert not has_content, (
        f"16 s after the restore, the content is {'still' if has_content else 'not'} on the edge's disk"
    )
