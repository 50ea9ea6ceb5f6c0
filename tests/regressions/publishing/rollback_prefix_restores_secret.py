"""PUB-6: publish and rollback serve the listed secrets only with `--include-secret`.

Trigger: the site once had .env and .git/config, and a publish has withdrawn them. Then `rollback N --prefix P` runs
without `--include-secret`, where P is the secret or is below it.
Expected: they stay 404. Got: exit 0 without a warning, and both are served. Only the part of a path below the prefix is tested.
--control uses the archive as the prefix.
"""

from harness import Cluster, report_result, require_condition
from site_helpers import IS_CONTROL, get_generation, get_status, run_logged

SECRET_PATHS = ["/site/.env", "/site/.git/config"]

with Cluster() as cluster:
    files = {"index.txt": b"index", ".env": b"PASSWORD=1", ".git/config": b"token"}
    cluster.publish_files(files, "--prefix", "/site", "--include-secret", "*")
    generation = get_generation(cluster)
    cluster.publish_files(files, "--prefix", "/site")
    require_condition(
        all(get_status(cluster, path) == 404 for path in SECRET_PATHS), "the publish did not withdraw the secrets"
    )
    for path in SECRET_PATHS:
        run_logged(cluster, "rollback", generation, "--prefix", "/site" if IS_CONTROL else path)
    statuses = {path: get_status(cluster, path) for path in SECRET_PATHS}
    report_result(set(statuses.values()) == {404}, f"after rollback without --include-secret: {statuses}")
