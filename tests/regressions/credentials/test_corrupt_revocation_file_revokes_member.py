"""One flipped bit in one origin's file `revoked` keeps it from rejoining if origin-1 leads.

--truncate instead cuts a longer name to that of a member. --control changes nothing.
"""

import time
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster
from regressions.support.steering import StubResolver

IS_TRUNCATED = "--truncate" in ARGUMENTS


@pytest.mark.bug("H37")
@pytest.mark.bug("H37", "--truncate")
def test_corrupt_revocation_file_revokes_member():
    with Cluster(3, 2, ["workers=1"], ["relay.workers=1"]) as cluster:
        result = cluster.run_command(
            "revoke", "--role", "origin", "origin-10" if IS_TRUNCATED else "origin-3", "--force"
        )
        require_condition(result.returncode == 0, result.output)
        time.sleep(1)
        origin = cluster.origins[0]
        cluster.kill_node(origin)
        path = Path(origin["data_directory"]) / "revoked"
        content = bytearray(path.read_bytes())
        if IS_TRUNCATED and not IS_CONTROL:
            del content[content.index(b"origin-10") + 8 :]
        elif not IS_CONTROL:
            content[content.index(b"origin-3") + 7] ^= 2
        path.write_bytes(content)
        cluster.start_node(origin)
        time.sleep(15)
        problems = [
            f"{edge['name']} has no link to {member['name']}"
            for edge in cluster.edges
            for member in cluster.origins
            if not cluster.sum_metrics(edge, f"edge_links.*{member['name']}")
        ]
        for member in cluster.origins:
            try:
                cluster.wait_until_ready(member, timeout=5)
            except AssertionError:
                problems.append(f"{member['name']} is not ready")
        # This shows the refusal whichever origin leads.
        doctor = cluster.run_command(
            "doctor", "--resolver", StubResolver(0, {}).address, config=cluster.origins[1]["config"]
        )
        if "origin-0: reachable" not in doctor.output:
            problems.append("origin-0 refuses origin-1")
        log_line(cluster.run_command("status").output)
    assert not problems, "; ".join(problems) or "every origin is ready and linked to every edge"
