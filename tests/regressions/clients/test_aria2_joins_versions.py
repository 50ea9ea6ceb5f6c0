"""K6 (P1, HTTP-1): aria2 without `Want-Digest` and with another `User-Agent` joins two versions and exits 0.

Trigger: the first of four segments stalls while the others finish, the run ends, the file is replaced, and aria2 runs again.
Its only request then has no `Range`. Expected: the new version or a failure. Got: exit 0 with a mixed file.

`--control` keeps aria2's own `User-Agent`. An empty `Want-Digest` stands in for `--no-want-digest-header`, which 1.36 lacks.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import KIB, MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W11")
def test_aria2_joins_versions():
    with Cluster() as cluster:
        old_content, new_content = create_content(1, 4 * MIB), create_content(2, 4 * MIB)
        cluster.publish_files({"image.iso": old_content})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        command = [
            "aria2c",
            "--no-conf",
            f"--ca-certificate={cluster.ca_certificate}",
            "-x4",
            "-s4",
            "-k1M",
            "--header=Want-Digest:",
            *([] if IS_CONTROL else ["--user-agent=Mozilla/5.0"]),
            f"https://localhost:{proxy.port}/image.iso",
        ]
        # The limit lets the head through and holds back the first record of the body. Another segment can reach it first.
        for _ in range(10):
            for path in cluster.directory.glob("image.iso*"):
                path.unlink()
            proxy.schedule_cuts(8 * KIB, 1, lambda: time.sleep(8))
            run_program(*command, "--stop=4", cwd=cluster.directory)
            if (
                is_first_segment_missing := (cluster.directory / "image.iso").read_bytes()
                == bytes(MIB) + old_content[MIB:]
            ):
                break
        require_condition(is_first_segment_missing, "no run ended with only its first segment missing")
        cluster.publish_files({"image.iso": new_content})
        exit_code = run_program(*command, cwd=cluster.directory).returncode
        saved = (cluster.directory / "image.iso").read_bytes()
    versions = [
        {old_content[offset : offset + MIB]: "old", new_content[offset : offset + MIB]: "new"}.get(
            saved[offset : offset + MIB], "other"
        )
        for offset in range(0, 4 * MIB, MIB)
    ]
    assert exit_code != 0 or saved == new_content, f"the second run exited {exit_code}; version of each MiB: {versions}"
