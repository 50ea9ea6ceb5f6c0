"""P4 (W24): a download counts as complete only when the client verifies the final record.

Trigger: `wget -N` is cut while the client's clock shows the file's date, and runs again. The first argument is the seconds
by which that clock is behind; the others are wget's. The kernel dates files, so the script sets the partial file's time.
Expected: the whole file. Got, also with release 0.3.0: 304, and exit 0 with the truncated file.

--control dates the cut a second later.
"""

import os
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import run_checked
from regressions.support.programs import run_text_program
from regressions.support.tcp_proxies import CuttingProxy


@pytest.mark.bug("W24", "10", "--user-agent=tool", "--header=Connection:keep-alive")
@pytest.mark.bug("W24", "180")
@pytest.mark.bug("W24", "3600", xfail=True, strict=False)
def test_wget_with_slow_clock_keeps_truncated_file():
    CONTENT = create_content("image", 4 * MIB)
    clock_offset, *options = (argument for argument in ARGUMENTS if argument != "--control")

    with Cluster() as cluster:
        source, output = cluster.directory / "source", cluster.directory / "image.iso"
        write_files(source, {"image.iso": CONTENT})
        date = int(time.time()) - int(clock_offset)
        os.utime(source / "image.iso", (date, date))
        run_checked(cluster, "publish", source)
        proxy = CuttingProxy(cluster.edges[0]["port"])
        command = ["wget", "-N", "--no-proxy", "--tries=1", *options, "-P", cluster.directory]
        command += ["--ca-certificate", cluster.ca_certificate, f"https://localhost:{proxy.port}/image.iso"]
        proxy.set_fault(remaining_bytes=MIB)
        require_condition(run_text_program(*command).returncode != 0, "the first run was not cut")
        proxy.set_fault()
        os.utime(output, (date + (IS_CONTROL),) * 2)
        exit_code, saved = run_text_program(*command).returncode, output.read_bytes()
    assert saved == CONTENT, f"the second run exited {exit_code} with {len(saved)} of {len(CONTENT)} bytes"
