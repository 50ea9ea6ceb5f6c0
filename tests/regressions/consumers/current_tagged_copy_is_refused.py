"""`curl -C - --etag-compare` fails at every run although its copy is complete and current (HTTP-4: RFC 9110's conditions).

Trigger: the URL has had other content. curl sends the current tag and a range that starts at the end of the file, and
gets the resume guard's 412 in place of 304. No cache or fault is involved. Release 0.3.0 answers 304.
With --listing, the URL is a directory's. With --user-agent, curl has its own `User-Agent`.
"""

import sys

from clients import run_program
from harness import Cluster, create_content, report_result, require_condition
from procedures import fetch_path

with Cluster() as cluster:
    content = create_content(2, 100_000)
    if "--control" not in sys.argv:
        cluster.publish_files({"daily.iso": create_content(1, 90_000)})
    cluster.publish_files({"daily.iso": content})
    output_path, etag_path = cluster.directory / "daily.iso", cluster.directory / "etag"
    command = ["curl", "-fs", "--noproxy", "*", "--cacert", cluster.ca_certificate, "-w", "%{http_code}"]
    command += ["-C", "-", "--etag-save", etag_path, "--etag-compare", etag_path, "-o", output_path]
    command += ["--user-agent", "mirror-job"] * ("--user-agent" in sys.argv)
    path = "/daily.iso"
    if "--listing" in sys.argv:
        path, content = "/", fetch_path(cluster, "/")[2]
    command.append(f"https://localhost:{cluster.edges[0]['port']}{path}")
    run_program(*command, check=True)
    require_condition(output_path.read_bytes() == content and etag_path.read_text(), "the first download is incomplete")
    outcomes = [(result.returncode, result.stdout) for result in (run_program(*command) for _ in range(3))]
    report_result(outcomes == [(0, "304")] * 3, f"exit codes and statuses of three further runs: {outcomes}")
