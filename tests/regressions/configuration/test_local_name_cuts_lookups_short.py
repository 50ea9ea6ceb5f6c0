"""OPS-4 (H9): `status` is true while the first of two name servers is silent.

Trigger: origins have host names, and /etc/hosts has that of origin-0, as it does on origin-0's own machine. The first name
server is silent, so glibc resolves the other names through the second one after 5 s. The operator runs `splitkey status`.
Expected: it shows three ready origins.
Got: two healthy origins "cannot be reached", and "one more failure would stop the site". The local name resolves at once, so
the command waits only 500 ms for the others, and their lookups then count against the request timeout.

--control leaves the entry out of /etc/hosts.
"""

import re
import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.name_servers import NAME_SERVERS, HostNameCluster, silent_servers, start_name_servers
from regressions.support.waiting import wait_until


@pytest.mark.bug("B36")
def test_local_name_cuts_lookups_short():
    start_name_servers()
    with HostNameCluster(origin_count=3) as cluster:
        require_condition(
            wait_until(lambda: cluster.fetch_path("/hello.txt")[0] == 200, 10, interval=0.2), "the site does not serve"
        )
        hosts_path = cluster.directory / "hosts"
        hosts_path.write_text("127.0.0.1 localhost\n" + ("" if IS_CONTROL else "127.0.0.1 origin-0.test\n"))
        subprocess.run(["mount", "--bind", hosts_path, "/etc/hosts"], check=True)
        require_condition(
            wait_until(lambda: "3 of 3" in cluster.run_command("status").output, 20, interval=0.2),
            "an origin is not ready",
        )
        silent_servers.add(NAME_SERVERS[0])
        output = cluster.run_command("status").output
        log_line(output)
        ready_count = re.search(r"Origins ready +(\d+)", output)
    assert ready_count and ready_count[1] == "3", f"status shows {ready_count and ready_count[1]} of 3 origins as ready"
