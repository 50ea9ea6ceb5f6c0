"""PUB-33: `export --generation 0 --update` takes the number for an empty generation, and empties its directory.

--control names a number that is too high instead.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.commands import run_checked, run_logged


@pytest.mark.bug("L752")
def test_export_of_generation_zero(cluster):
    output_directory, generation = cluster.directory / "copy", 1000 if IS_CONTROL else 0
    cluster.publish_files({"package": b"content"})
    run_checked(cluster, "export", "--update", output_directory)
    result = run_logged(cluster, "export", "--generation", generation, "--update", output_directory)
    assert (result.returncode, (output_directory / "package").exists()) == (1, True)
    assert run_logged(cluster, "ls", "--generation", generation).returncode == 1
