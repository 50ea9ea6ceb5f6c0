"""CRED-1, PUB-13: only `--prefix /` gives a publisher the whole site, or lets `rollback` revert several archives.

A script's unset variable makes it `--prefix ""`. `enroll` then prints "Enrolled job for ." and grants the whole site,
takedowns included. With `--rollback`, every archive is reverted. `--control` passes /debian.
"""

import sys
from pathlib import Path

from harness import Cluster, report_result
from procedures import IS_CONTROL, fetch_path

with Cluster() as cluster:
    prefix = "/debian" if IS_CONTROL else ""
    generation = cluster.publish_files({"index": b"good"}, "--prefix", "/debian").stdout.split()[1]
    cluster.publish_files({"index": b"bad"}, "--prefix", "/debian")
    cluster.publish_files({"index": b"other"}, "--prefix", "/ubuntu")
    if "--rollback" in sys.argv:
        print(cluster.run_command("rollback", generation, "--prefix", prefix).output)
    else:
        print(cluster.run_command("enroll", "job", "--role", "publisher", "--prefix", prefix).output)
        config = Path(cluster.admin_config).parent / "job/admin.toml"
        print(cluster.run_command("takedown", "/ubuntu/index", config=config).output)
    status = fetch_path(cluster, "/ubuntu/index")[0]
    report_result(status == 200, f"after --prefix {prefix!r}, /ubuntu/index gets {status}")
