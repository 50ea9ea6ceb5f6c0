"""BAK-1, PUB-22: while one origin runs 0.2.0, `backup` fails whenever that origin answers first, and tries no other.

--control upgrades all three origins.
"""

from harness import BINARY, Cluster, report_result
from procedures import IS_CONTROL, get_release_binary, install_binary, run_checked

with Cluster(origin_count=3, binary=get_release_binary("SPLITKEY_0_2")) as cluster:
    install_binary(cluster, BINARY)
    for origin in cluster.origins[0 if IS_CONTROL else 1 :]:
        run_checked(cluster, "restart", config=origin["config"])
    results = [cluster.run_command("backup", cluster.directory / "backup") for _ in range(30)]
failures = [result.output for result in results if result.returncode]
report_result(not failures, f"{len(failures)} of 30 backups failed {failures[:1]}")
