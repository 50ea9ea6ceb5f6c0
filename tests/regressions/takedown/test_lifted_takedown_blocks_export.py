"""PUB-21: `export` writes a retained tree, and skips content that a takedown has deleted.

A file is taken down and replaced by a corrected version, and the takedown is then lifted. `export` of the earlier
generation, which worked during the takedown, now retries for its whole timeout, names only a hash, and omits intact
files too. `backup`, `restore` and `rollback` accept the same state (H26, H56). `--control` does not lift the takedown.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked


@pytest.mark.bug("B53")
def test_lifted_takedown_blocks_export(cluster):
    cluster.publish_files({"disputed": b"disputed content", "intact": b"intact content"})
    generation = cluster.publish_files({"index": b"index"}).stdout.split()[1]
    run_checked(cluster, "takedown", "/disputed")
    cluster.publish_files({"disputed": b"corrected content"})
    time.sleep(3)
    if not IS_CONTROL:
        run_checked(cluster, "takedown", "--lift", run_checked(cluster, "takedown", "--list").stdout.split()[0])
    directory = cluster.directory / "export"
    result = cluster.run_command("export", directory, "--generation", generation, "--timeout", "5s")
    print(result.output)
    names = sorted(path.name for path in directory.iterdir())
    assert names == ["hello.txt", "index", "intact"], f"`export` exits with {result.returncode} and writes {names}"
