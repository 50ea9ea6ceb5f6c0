"""P4 (W24): a download counts as complete only when the client verifies the final record.

Trigger: `wget -N` is cut while the client's clock shows the file's date, and runs again. The first argument is the seconds
by which that clock is behind; the others are wget's. The kernel dates files, so the script sets the partial file's time.
Expected: the whole file. Got, also with release 0.3.0: 304, and exit 0 with the truncated file.

--control dates the cut a second later.
"""

import os
import sys
import time

from clients import CuttingProxy, run_program
from harness import MIB, Cluster, create_content, report_result, require_condition, write_files
from procedures import run_checked

CONTENT = create_content("image", 4 * MIB)
clock_offset, *options = (argument for argument in sys.argv[1:] if argument != "--control")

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
    require_condition(run_program(*command).returncode != 0, "the first run was not cut")
    proxy.set_fault()
    os.utime(output, (date + ("--control" in sys.argv),) * 2)
    exit_code, saved = run_program(*command).returncode, output.read_bytes()
report_result(saved == CONTENT, f"the second run exited {exit_code} with {len(saved)} of {len(CONTENT)} bytes")
