"""HTTP-1, HTTP-2, P1: adding a name to `roots` lifts the resume guard of redirects that led to another server under that name.

Trigger: /latest.iso redirects to release 1 on another server (a second cluster), and a download is cut. The site takes that
server's name over, and the redirect moves to release 2 on the site; the resumption rightly gets 412. The operator then lists the
name in `roots` as "/", as http.md instructs. With --same-change, one change of the settings does both.
Expected: 412. Got: `curl -L -C -` exits 0 with the start of release 1 and the end of release 2.

--control does not add `roots`.
"""

import sys
from pathlib import Path

from client_support import TruncatingProxy, apply_settings, run_program
from consensus_helpers import IS_CONTROL, ConsensusCluster
from harness import MIB, create_content, log_line, report_result, require_condition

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
    if "--same-change" not in sys.argv:
        set_redirect(2, False)
        result = run_curl()
        log_line("after the move:", result.output)
        require_condition("412" in result.output, "the moved redirect is not guarded")
    set_redirect(2, not IS_CONTROL)
    result, saved = run_curl(), output_path.read_bytes()
report_result(
    result.returncode != 0 or saved == new_content,
    f"curl exited {result.returncode}; the file is mixed: {saved[:1000] == old_content[:1000] and saved[-1000:] == new_content[-1000:]}",
)
