"""HTTP-1, HTTP-2, P1: adding a name to `roots` lifts the resume guard of redirects that led to another server under that name.

Trigger: /latest.iso redirects to release 1 on another server (a second cluster), and a download is cut. The site takes that
server's name over, and the redirect moves to release 2 on the site; the resumption rightly gets 412. The operator then lists the
name in `roots` as "/", as http.md instructs. With --same-change, one change of the settings does both.
Expected: 412. Got: `curl -L -C -` exits 0 with the start of release 1 and the end of release 2.

--control does not add `roots`.
"""

from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import apply_settings
from regressions.support.consensus import ConsensusCluster
from regressions.support.programs import run_program
from regressions.support.tcp_proxies import TruncatingProxy


@pytest.mark.bug("W12")
def test_new_root_lifts_redirect_guard():
    with ConsensusCluster() as cluster, ConsensusCluster() as other_server:
        old_content, new_content = create_content(1, 4 * MIB), create_content(2, 4 * MIB)
        proxy, output_path, ca_path = (
            TruncatingProxy(other_server.edges[0]["port"]),
            cluster.directory / "image.iso",
            cluster.directory / "both.pem",
        )
        ca_path.write_text(Path(cluster.ca_certificate).read_text() + Path(other_server.ca_certificate).read_text())

        def run_curl():
            return run_program(
                "curl",
                "-fsSL",
                "-C",
                "-",
                "-o",
                output_path,
                "--cacert",
                ca_path,
                f"https://127.0.0.1:{cluster.edges[0]['port']}/latest.iso",
            )

        def set_redirect(release, has_root):
            apply_settings(
                cluster,
                '[roots]\n"localhost" = "/"\n' * has_root
                + f'[[location]]\npath = "/latest.iso"\nredirect = "https://localhost:{proxy.port}/release-{release}/image.iso"\n',
            )

        other_server.publish_files({"release-1/image.iso": old_content})
        cluster.publish_files({"release-2/image.iso": new_content})
        set_redirect(1, False)
        proxy.schedule_cuts(MIB)
        result = run_curl()
        require_condition(
            result.returncode != 0 and proxy.cut_count == 0, f"the first download was not cut: {result.output}"
        )
        proxy.target_port = cluster.edges[0]["port"]
        if "--same-change" not in ARGUMENTS:
            set_redirect(2, False)
            result = run_curl()
            log_line("after the move:", result.output)
            require_condition("412" in result.output, "the moved redirect is not guarded")
        set_redirect(2, not IS_CONTROL)
        result, saved = run_curl(), output_path.read_bytes()
    assert result.returncode != 0 or saved == new_content, (
        f"curl exited {result.returncode}; the file is mixed: {saved[:1000] == old_content[:1000] and saved[-1000:] == new_content[-1000:]}"
    )
