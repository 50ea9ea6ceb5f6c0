"""HTTP-1, P1: behind squid, `wget -c`, `curl -C -` and aria2 join two versions and exit 0.

Trigger: a client holds a prefix of version 1, version 2 is published, another client fills the cache, and the first one resumes.
squid revalidates with the client's `Range` and its own `If-None-Match`. The origin answers 304 before it applies the resume
guard, so squid serves the range of version 2. The 304 has no `Digest`, so aria2 cannot verify its file.
Expected: a failure or version 2. Got: exit 0 with a mixed file.

`--control` leaves out the other client, so the cache still has version 1. Needs squid with TLS support (seen with 5.7).
"""

import socket
import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W6")
def test_resume_through_squid_joins_versions(cluster):
    failures = []
    old_content, new_content = create_content(1, 4 * MIB), create_content(2, 4 * MIB)
    cluster.publish_files({"image.iso": old_content})
    with socket.create_server(("127.0.0.1", 0)) as listener:
        squid_port = listener.getsockname()[1]
    # squid drops its privileges, and then cannot read the CA file in the cluster's private directory.
    (cluster.directory / "squid.conf").write_text(f"""
http_port 127.0.0.1:{squid_port} accel defaultsite=localhost no-vhost
cache_peer 127.0.0.1 parent {cluster.edges[0]["port"]} 0 no-query no-digest no-netdb-exchange originserver tls tls-flags=DONT_VERIFY_PEER
never_direct allow all
http_access allow all
maximum_object_size 64 MB
maximum_object_size_in_memory 64 MB
visible_hostname localhost
dns_nameservers 127.0.0.1
pinger_enable off
pid_filename none
access_log none
cache_log /dev/null
""")
    cluster.children.append(
        subprocess.Popen(["squid", "-N", "-n", f"test{squid_port}", "-f", cluster.directory / "squid.conf"], cwd="/")
    )
    proxy = TruncatingProxy(squid_port)
    url = f"http://127.0.0.1:{proxy.port}/image.iso"
    for _ in range(100):
        if is_cached := run_program("curl", "-fs", url).stdout == old_content:
            break
        time.sleep(0.2)
    require_condition(is_cached, "squid does not serve the file")
    commands = [
        ["wget", "--tries=1", "-c", "-O", "wget.iso", url],
        ["curl", "-f", "-C", "-", "-o", "curl.iso", url],
        ["aria2c", "--max-tries=1", "-o", "aria2c.iso", url],
    ]
    for command in commands:
        proxy.schedule_cuts(MIB)
        require_condition(
            run_program(*command, cwd=cluster.directory).returncode != 0,
            f"the first run of {command[0]} was not cut",
        )
    cluster.publish_files({"image.iso": new_content})
    require_condition(
        IS_CONTROL or run_program("curl", "-fs", url).stdout == new_content, "squid does not serve version 2"
    )
    for command in commands:
        counts = cluster.get_metrics(cluster.origins[0], "origin_responses_total")
        exit_code = run_program(*command, cwd=cluster.directory).returncode
        statuses = [
            name
            for name, count in cluster.get_metrics(cluster.origins[0], "origin_responses_total").items()
            if count != counts.get(name)
        ]
        saved = (cluster.directory / f"{command[0]}.iso").read_bytes()
        is_mixed = saved[:1000] == old_content[:1000] and saved[-1000:] == new_content[-1000:]
        print(f"{command[0]}: exit {exit_code}, {len(saved)} bytes, mixed: {is_mixed}; the origin counted {statuses}")
        if exit_code == 0 and saved != new_content:
            failures.append(command[0])
    cluster.children[-1].send_signal(2)
    cluster.children[-1].wait(30)
    assert not failures, (
        f"{failures} exited 0 with a mix of two versions" if failures else "every client had version 2 or failed"
    )
