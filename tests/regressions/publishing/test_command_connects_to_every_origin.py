"""Each command costs every origin a TLS handshake and two read barriers.

Trigger: several commands use one list of healthy origins.
Expected: a later command has a TLS connection with one origin only. Got: with each of them.
With --switched, a listed address then starts to lead to a replacement, which the very next command must notice.
"""

import socket
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked, run_logged
from regressions.support.consensus import DeployedConsensusCluster, set_link
from regressions.support.identity import isolate_origins, start_nodes
from regressions.support.tcp_proxies import StallingProxy
from regressions.support.waiting import wait_until

TLS_HANDSHAKE_RECORD, UNKNOWN_OUTCOME = b"\x16", 4


class HandshakeCountingProxy(StallingProxy):
    handshake_count = 0

    def serve_connection(self, client):
        self.handshake_count += client.recv(1, socket.MSG_PEEK) == TLS_HANDSHAKE_RECORD
        super().serve_connection(client)


def get_link_port(origin):
    return int(origin["link_address"].rsplit(":", 1)[1])


def route_commands_through_proxies(cluster):
    proxies, config = [], Path(cluster.admin_config)
    for origin in cluster.origins:
        proxies.append(HandshakeCountingProxy(get_link_port(origin)))
        config.write_text(config.read_text().replace(f'"{origin["link_address"]}"', f'"127.0.0.1:{proxies[-1].port}"'))
    return proxies


def replace_site_unnoticed(cluster):
    """Restores a backup on the last origin, of which the others hear nothing."""
    *former_origins, origin = cluster.origins
    cluster.kill_node(cluster.edges[0])
    cluster.edges.clear()
    proxies = cluster.route_through_proxies()
    cluster.restart_origins()
    run_checked(cluster, "backup", cluster.directory / "backup")
    for former_origin in former_origins:
        set_link(proxies, former_origin, origin, False)
    isolate_origins(cluster, [origin])
    run_checked(cluster, "restore", "--replace-site", cluster.directory / "backup", config=origin["config"])
    start_nodes(cluster, [origin])


@pytest.mark.bug("B1040")
@pytest.mark.bug("B1040", "--switched")
def test_command_connects_to_every_origin():
    with DeployedConsensusCluster(3) as cluster:
        source, is_switched = cluster.directory / "source", "--switched" in ARGUMENTS
        write_files(source, {"package": b"content"})
        run_checked(cluster, "publish", source)
        if is_switched:
            replace_site_unnoticed(cluster)
        proxies = route_commands_through_proxies(cluster)
        if is_switched:
            proxies[2].target_port = get_link_port(cluster.origins[0])

        def uses_one_origin():
            for proxy in proxies:
                proxy.handshake_count = 0
            result = run_logged(cluster, "publish", source)
            return result.returncode == 0 and sum(proxy.handshake_count > 0 for proxy in proxies) == 1

        # On a busy machine, a command also probes the other origins.
        assert wait_until(uses_one_origin, 60), [proxy.handshake_count for proxy in proxies]
        if is_switched:
            require_condition(proxies[2].handshake_count == 0, "the command has used the address that is switched")
            proxies[2].target_port = get_link_port(cluster.origins[2])
            result = run_logged(cluster, "publish", source)
            assert result.returncode == UNKNOWN_OUTCOME and "origin-0" in result.output, result.output
