"""CRED-2: `revoke NAME --force`, repeated after a failure, prints "Revoked NAME." and leaves the publisher valid.

Trigger: a publisher's files are outside the site's directory, so `revoke` needs --force. The first attempt fails because
a region of origins is down. The operator repeats it once the region is back.
Expected: after exit 0, the name is revoked "in every role".
Got: the first attempt stores only `origin/NAME`. The second takes the name for a known origin, ignores --force and exits 0.
The publisher then replaces a file.
--control keeps the region running.
"""

import collections
import time

from harness import Cluster, log_line, report_result, write_files
from procedures import IS_CONTROL, fetch_when_available, run_checked

with Cluster(origin_count=5, dev_arguments=("--origin-regions", "2")) as cluster:
    job_directory = cluster.directory / "job"
    run_checked(cluster, "enroll", "leaked", "--role", "publisher", "--prefix", "/", "--output", job_directory)
    time.sleep(5)
    smallest_region = collections.Counter(origin["region"] for origin in cluster.origins).most_common()[-1][0]
    stopped_origins = (
        [] if IS_CONTROL else [origin for origin in cluster.origins if origin["region"] == smallest_region]
    )
    for origin in stopped_origins:
        cluster.kill_node(origin)
    first = cluster.run_command("revoke", "leaked", "--force")
    log_line("first attempt:", first.returncode, first.output[:250])
    for origin in stopped_origins:
        cluster.start_node(origin)
    for origin in stopped_origins:
        cluster.wait_until_ready(origin)
    last = cluster.run_command("revoke", "leaked", "--force") if first.returncode else first
    log_line("last attempt:", last.returncode, last.output[:250])
    write_files(cluster.directory / "tree", {"hello.txt": b"replaced"})
    publication = cluster.run_command(
        "publish", cluster.directory / "tree", "--timeout", "5s", config=job_directory / "admin.toml"
    )
    body = fetch_when_available(cluster, "/hello.txt")[2]
report_result(
    last.returncode != 0 or body == b"hello\n",
    f"`revoke` exited with {last.returncode}, a later publish by that name with {publication.returncode}; clients get {body}",
)
