"""CFG-6, PUB-26: with a `publishing.publication_timeout` under 10 s, the leader aborts a publish that is running.

The key says how long the uploads of an interrupted publish are kept, and accepts any duration from 0s. A publisher
renews its publication only every 10 s. Here an upload takes about 20 s, and the timeout is 5 s.

Expected: the publish is confirmed, or the origin refuses the value. The control has the default.
"""

import pytest

from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content, write_files
from regressions.support.commands import run_logged
from regressions.support.tcp_proxies import StallingProxy


@pytest.mark.bug("H724")
def test_short_publication_timeout_aborts_publish(cluster):
    origin = cluster.origins[0]
    if not IS_CONTROL:
        cluster.edit_config(origin, r"(\[publishing\]\n(.+\n)*)?\Z", '\n[publishing]\npublication_timeout = "5s"\n')
        result = cluster.restart_node(origin)
        if result.returncode != 0 and "publication_timeout" in result.output:
            log_line(result.output)
            return
    proxy = StallingProxy(int(origin["link_address"].rsplit(":", 1)[1]))
    proxy.bytes_per_second = 100_000
    write_files(cluster.directory / "source", {"file": create_content("file", 2 * MIB)})

    result = run_logged(cluster, "publish", cluster.directory / "source", config=proxy.write_admin_config(cluster))

    assert result.returncode == 0, result.output
