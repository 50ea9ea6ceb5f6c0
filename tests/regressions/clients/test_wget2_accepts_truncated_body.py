"""P4: GNU Wget2 exits 0 with a prefix of the file after a cut, and `wget2 -N` keeps that prefix on every later run.

http.md and EXC-3 list the clients that accept a truncated body. Wget2 is not among them.
Trigger: the connection closes once, 1.5 MiB into a file of 8 MiB.
Expected: a failure or the whole file. Got: exit 0 with 1.5 MiB, in that run and in two more without a fault.

`--control` leaves the connection whole. Needs wget2 (seen with Debian 12's 1.99.1).
"""

import pytest

from regressions.support.case import IS_CONTROL
from regressions.support.cluster import MIB, Cluster, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W17", xfail=True)
def test_wget2_accepts_truncated_body():
    with Cluster() as cluster:
        content, output_path = create_content(1, 8 * MIB), cluster.directory / "image.iso"
        cluster.publish_files({"image.iso": content})
        proxy = TruncatingProxy(cluster.edges[0]["port"])
        proxy.schedule_cuts(3 * MIB // 2, 0 if IS_CONTROL else 1)
        runs = []
        for _ in range(3):
            result = run_program(
                "env",
                f"HOME={cluster.directory}",
                "wget2",
                "--no-ocsp",
                f"--ca-certificate={cluster.ca_certificate}",
                "-N",
                f"https://localhost:{proxy.port}/image.iso",
                cwd=cluster.directory,
            )
            runs.append((result.returncode, output_path.stat().st_size if output_path.exists() else 0))
    assert all(size == len(content) for exit_code, size in runs if exit_code == 0 or IS_CONTROL), (
        f"(exit code, bytes of {len(content)}) of each run: {runs}"
    )
