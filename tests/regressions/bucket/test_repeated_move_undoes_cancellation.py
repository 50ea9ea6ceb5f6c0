"""REP-5: a `store move bucket` whose reply is lost starts again after `store move local` has cancelled it.

The command's connection fails after the move has started. A second administrator cancels the move, and is told that
the content is on the origins' disks. The first command reconnects and starts a second move, after which the origins
delete their copies.

The control loses no reply.
"""

import json

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import run_checked
from regressions.support.tcp_proxies import ReplyDroppingProxy
from regressions.support.waiting import wait_until


@pytest.mark.bug("W721")
def test_repeated_move_undoes_cancellation():
    with S3Server() as server, BucketCluster(server, origin_count=1, is_configured=False) as cluster:
        cluster.publish_files({"file": b"content"})
        cluster.add_store_table(cluster.origins[0])
        cluster.restart_origins()

        def get_phase():
            reports = json.loads(run_checked(cluster, "store status", "--json").stdout)["origins"]
            return reports[cluster.origins[0]["name"]]["phase"]

        port = int(cluster.origins[0]["link_address"].rsplit(":", 1)[1])
        proxy = ReplyDroppingProxy(port, lambda: not IS_CONTROL and get_phase() != "local")
        # The move cannot end while the bucket answers no upload.
        cluster.proxy.faults = {"PUT": "hold"}
        process = start_command(cluster, "store move", "bucket", config=proxy.write_admin_config(cluster))
        require_condition(wait_until(lambda: get_phase() != "local", 60), "the move has not started")
        require_condition(IS_CONTROL or proxy.is_holding.wait(10), "the proxy holds no reply")

        log_line(run_checked(cluster, "store move", "local").output)
        require_condition(get_phase() == "local", "the move was not cancelled")
        cluster.proxy.faults = {}
        proxy.end_outage()
        log_line(f"{process.communicate(timeout=120)[0].strip()} (exit code {process.returncode})")

        phase = get_phase()
        assert phase == "local", f"the phase is {phase!r} after the confirmed `store move local`"
