"""REP-11, REP-12, PUB-5: the rest continue with a minority stopped, and removals commit on a full disk.

Trigger: one of three origins has a full blob disk, so it lacks a file that the other two have confirmed. One of those
is stopped. A publish with `--delete` then only removes a file.
Bug: it exits with 1 because it cannot copy the unchanged file to the full origin, and the removed file stays public.
`--through-full` publishes through the full origin. `--control` stops no origin.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, Cluster, create_content, report_result, require_condition, write_files
from storage_helpers import IS_CONTROL, enter_namespaces, fetch_responses

enter_namespaces("-m")
with Cluster(3, 1) as cluster:
    _, stopped_origin, full_origin = cluster.origins
    cluster.kill_node(full_origin)
    blob_directory = Path(full_origin["data_directory"]) / "blobs"
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4m", "tmpfs", blob_directory], check=True)
    cluster.start_node(full_origin)
    cluster.wait_until_ready(full_origin)
    source = cluster.directory / "source"
    write_files(source, {"large": create_content("large", 6 * MIB), "withdrawn": b"withdrawn", "hello.txt": b"hello\n"})
    result = cluster.run_command("publish", source)
    require_condition(result.returncode == 0, result.output)
    time.sleep(5)
    if not IS_CONTROL:
        cluster.kill_node(stopped_origin)
    time.sleep(3)
    head, *tables = Path(cluster.admin_config).read_text().split("[[origins]]")
    table = tables[2 if "--through-full" in sys.argv else 0]
    Path(cluster.admin_config).write_text(f"{head}[[origins]]{table}")  # As for a publisher near that origin.
    (source / "withdrawn").unlink()
    result = cluster.run_command("publish", source, "--delete")
    [(status, _)] = fetch_responses(cluster, ["/withdrawn"])
    report_result(
        (result.returncode, status) == (0, 404),
        f"exit code {result.returncode} after {result.duration} s; /withdrawn is {status}; {result.output!r}",
    )
