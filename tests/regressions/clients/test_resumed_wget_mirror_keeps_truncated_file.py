"""P4: a download counts as complete only when the client verifies the final record.

Trigger: the edge fails during `wget --mirror --continue`, and the same command is run again. The top listing gets 304,
after which wget follows none of its links. nginx's listings have no date, so there the second run completes the mirror.
Expected: a complete mirror, or a failure. Got: exit 0 with a truncated file and a missing one, also with release 0.3.0.

--control leaves out the cut. --nginx runs the same steps against nginx's autoindex.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.programs import run_nginx, run_text_program
from regressions.support.tcp_proxies import CuttingProxy


@pytest.mark.bug("W47")
def test_resumed_wget_mirror_keeps_truncated_file():
    FILES = {"mirror/images/a.iso": create_content("a", 4 * MIB), "mirror/images/b.iso": create_content("b", MIB)}

    with Cluster() as cluster, run_nginx(cluster, f"root {cluster.directory}/source; autoindex on;") as (nginx_port, _):
        write_files(cluster.directory / "source", FILES)
        cluster.publish_files(FILES)
        time.sleep(3)
        proxy = CuttingProxy(nginx_port if "--nginx" in ARGUMENTS else cluster.edges[0]["port"])
        output_directory = cluster.directory / "output"
        command = ["wget", "--mirror", "--continue", "--no-parent", "--no-host-directories", "--no-proxy", "--tries=1"]
        command += ["-P", output_directory, "--ca-certificate", cluster.ca_certificate]
        command.append(f"https://localhost:{proxy.port}/mirror/")
        if not IS_CONTROL:
            proxy.set_fault(remaining_bytes=MIB, stays_closed=True)
        first_result = run_text_program(*command)
        require_condition(bool(first_result.returncode) == proxy.has_cut, first_result.stdout)
        proxy.set_fault()
        result = run_text_program(*command)
        paths = {output_directory / name: content for name, content in FILES.items()}
        defects = {
            path.name: f"{path.stat().st_size} of {len(content)} bytes" if path.exists() else "missing"
            for path, content in paths.items()
            if not path.exists() or path.read_bytes() != content
        }
    assert bool(result.returncode) or not defects, f"the second run exited {result.returncode}; defects: {defects}"
