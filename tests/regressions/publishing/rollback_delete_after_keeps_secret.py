"""PUB-6: publish and rollback serve the listed secrets only with `--include-secret`.

Trigger: a bad publish (`--include-secret '*'`) leaks .env. The administrator undoes it as publishing.md shows:
`rollback N --prefix /site --delete-after 3days --hold`.
Expected: .env is withdrawn at once, as by `publish --delete-after`. Got: exit 0 without a warning; it is served for three more
days.
--control leaves --delete-after out.
"""

from harness import Cluster, report_result
from site_helpers import IS_CONTROL, get_generation, get_status, run_checked

with Cluster() as cluster:
    files = {"index.txt": b"index", ".env": b"PASSWORD=1"}
    cluster.publish_files(files, "--prefix", "/site")
    generation = get_generation(cluster)
    cluster.publish_files(files, "--prefix", "/site", "--include-secret", "*")
    run_checked(
        cluster,
        "rollback",
        generation,
        "--prefix",
        "/site",
        "--hold",
        *([] if IS_CONTROL else ["--delete-after", "3days"]),
    )
    status = get_status(cluster, "/site/.env")
    report_result(status == 404, f"after a rollback to a generation without the secret, /site/.env gives {status}")
