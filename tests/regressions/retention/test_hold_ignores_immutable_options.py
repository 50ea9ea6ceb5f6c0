"""PUB-13: under a hold, a publish that changes the prefix exits 1.

Trigger: `hold /debian`, then a publish of the unchanged directory with `--immutable /debian/pool`.
Expected: exit 1 and no generation. Got: exit 0 and a generation; the held files become cacheable for a year.
--control adds a file instead of passing --immutable.
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import write_files
from regressions.support.commands import get_generation, run_checked, run_logged
from regressions.support.http_client import get_response


@pytest.mark.bug("B14")
def test_hold_ignores_immutable_options(cluster):
    source_directory = cluster.directory / "debian"
    write_files(source_directory, {"pool/a.deb": b"under investigation"})
    run_checked(cluster, "publish", source_directory, "--prefix", "/debian")
    run_checked(cluster, "hold", "/debian")
    generation = get_generation(cluster)
    if IS_CONTROL:
        write_files(source_directory, {"pool/b.deb": b"new"})
    result = run_logged(
        cluster,
        "publish",
        source_directory,
        "--prefix",
        "/debian",
        *([] if IS_CONTROL else ["--immutable", "/debian/pool"]),
    )
    cache_control = get_response(cluster, "/debian/pool/a.deb")[1]["cache-control"]
    new_generation_count = get_generation(cluster) - generation
    assert result.returncode == 1 and new_generation_count == 0, (
        f"the publish under the hold exited {result.returncode} and made {new_generation_count} generations; Cache-Control: {cache_control}"
    )
