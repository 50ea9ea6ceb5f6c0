"""REP-8, P3, PUB-17: `recover --without`, with no --accept-data-loss and no rolled-back disk, loses confirmed publishes.

Trigger: two origins (or four with --four), default settings. One half fails, and the operator runs the command that
`origins list` suggests, `recover --without FAILED`, and publishes. Later the other half fails and the first is repaired,
with its disks as they were. The operator again runs the suggested command.

Expected: it is refused without --accept-data-loss, or the confirmed file is served.
Got: it exits 0, and the replaced file is served with its old date and without the resume guard.

--control starts the repaired half, and lets it rejoin, before the other half fails.
"""

import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster
from regressions.support.waiting import wait_until

OLD_CONTENT, NEW_CONTENT = b"old-old-", b"NEW-NEW-"


@pytest.mark.bug("L3")
@pytest.mark.bug("L3", "--four")
def test_recover_without_half_loses_publishes():
    origin_count = 4 if "--four" in ARGUMENTS else 2

    with ConsensusCluster(origin_count, 1) as cluster:
        first_half, second_half = cluster.origins[: origin_count // 2], cluster.origins[origin_count // 2 :]

        def recover_without(origins):
            time.sleep(2)
            log_line("origins list:", cluster.list_origins()["problem"])
            result = cluster.run_command("recover", "--without", ",".join(origin["name"] for origin in origins))
            log_line(f"recover: exit {result.returncode}: {result.output.splitlines()[0]}")
            return result

        cluster.publish_files({"file": OLD_CONTENT})
        time.sleep(0.5)
        for origin in second_half:
            cluster.kill_node(origin)
        if recover_without(second_half).returncode != 0:
            print("recover refused to continue with half of the voters")
            return
        log_line(cluster.publish_files({"file": NEW_CONTENT}).output)
        require_condition(cluster.fetch_until_answered("/file", 20)[1] == NEW_CONTENT, "the new content is not served")

        if IS_CONTROL:
            for origin in second_half:
                cluster.start_node(origin)
            require_condition(
                wait_until(lambda: set(cluster.get_roles().values()) == {"leader", "voter"}, 30),
                "the repaired origins got no vote",
            )
            time.sleep(2)
        for origin in cluster.origins:
            cluster.kill_node(origin)
        for origin in second_half:
            cluster.start_node(origin)
        result = recover_without(first_half)
        status, body, _ = cluster.fetch_until_answered("/file", 15)
        log_line(
            f"GET /file: {status} {body!r}; bytes=4- without a validator: {cluster.fetch_path('/file', headers={'Range': 'bytes=4-'})[:2]}"
        )
        assert body != OLD_CONTENT, (
            f"recover --without exited {result.returncode}, and GET /file gave {status} {body!r}; the confirmed content is {NEW_CONTENT!r}"
        )
