"""P3, HTTP-12: after one conditional request, a squid with default settings serves a replaced version to all its clients.

Trigger: squid holds a replaced version, and a client revalidates a copy of the current one. Its tag is from before a
publish that was rolled back or, with --direct-download, from a download that did not pass squid. squid sends that tag with
the date of its own entry. The origin ignores the date and answers 304, and squid stores the new tag and date with the old body.
Expected, as from nginx: the current version. In the control, that client sends no tag.
"""

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.commands import get_generation, run_checked
from regressions.support.programs import run_program, run_squid


def run_curl(cluster, squid_port, *options):
    """Returns the body. Without `squid_port`, curl connects to the edge."""
    address = f"localhost:{cluster.edges[0]['port']}/install.sh"
    if squid_port:
        route = ["--noproxy", "", "--proxy", f"http://127.0.0.1:{squid_port}", f"http://{address}"]
    else:
        route = ["--noproxy", "*", "--cacert", cluster.ca_certificate, f"https://{address}"]
    result = run_program("curl", "-fsS", *options, *route, cwd=cluster.directory)
    require_condition(result.returncode == 0, result.output)
    return result.stdout


@pytest.mark.bug("W1320")
@pytest.mark.bug("W1320", "--direct-download")
def test_squid_keeps_replaced_version(deployed_cluster):
    cluster = deployed_cluster
    with run_squid(cluster) as port:
        if "--direct-download" in ARGUMENTS:
            cluster.publish_files({"install.sh": b"replaced"})
            run_curl(cluster, port)
            cluster.publish_files({"install.sh": b"current"})
            run_curl(cluster, None, "--etag-save", "etag")
        else:
            cluster.publish_files({"install.sh": b"current"})
            generation = get_generation(cluster)
            run_curl(cluster, port, "--etag-save", "etag")
            cluster.publish_files({"install.sh": b"replaced"})
            run_curl(cluster, port)
            run_checked(cluster, "rollback", generation)
        require_condition(run_curl(cluster, None) == b"current", "the site serves another version")

        run_curl(cluster, port, *([] if IS_CONTROL else ["--etag-compare", "etag"]))
        bodies = [run_curl(cluster, port) for _ in range(3)]
    assert bodies == [b"current"] * 3, f"later clients without a condition got {bodies}"
