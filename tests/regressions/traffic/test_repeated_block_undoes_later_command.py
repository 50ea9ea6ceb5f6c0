"""REP-5: a `block` whose reply is lost takes effect a second time, after a later `unblock` has been confirmed.

The connection of `block` fails after its change has committed. A second administrator sees the block and removes it.
The first command reconnects, is refused as superseded, and submits the change again under a new ID.

--unblock exchanges the two commands. The control loses no reply.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import start_command
from regressions.support.commands import run_checked
from regressions.support.tcp_proxies import ReplyDroppingProxy
from regressions.support.waiting import wait_until

NETWORK = "198.51.100.0/24"


@pytest.mark.bug("W720")
@pytest.mark.bug("W720", "--unblock")
def test_repeated_block_undoes_later_command(cluster):
    first_command, later_command = ("unblock", "block") if "--unblock" in ARGUMENTS else ("block", "unblock")

    def is_in_force(command):
        return (NETWORK in run_checked(cluster, "blocks").stdout) == (command == "block")

    if first_command == "unblock":
        run_checked(cluster, "block", NETWORK)
    port = int(cluster.origins[0]["link_address"].rsplit(":", 1)[1])
    proxy = ReplyDroppingProxy(port, lambda: not IS_CONTROL and is_in_force(first_command))
    process = start_command(cluster, first_command, NETWORK, config=proxy.write_admin_config(cluster))
    require_condition(wait_until(lambda: is_in_force(first_command), 30), f"`{first_command}` has no effect")
    require_condition(IS_CONTROL or proxy.is_holding.wait(10), "the proxy holds no reply")

    run_checked(cluster, later_command, NETWORK)
    require_condition(is_in_force(later_command), f"`{later_command}` has no effect")
    proxy.end_outage()
    log_line(f"`{first_command}`: {process.communicate(timeout=120)[0].strip()} (exit code {process.returncode})")

    assert is_in_force(later_command), f"`{first_command}` took effect again and undid the later `{later_command}`"
