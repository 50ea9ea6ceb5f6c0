"""BAK-1, BAK-5, REP-5, HTTP-7: after `restore`, `settings` and `origins remove` are always refused.

Trigger: three origins, default settings. The site has had two full restarts. The operator sets the site settings, removes and
adds origin-2, and makes a backup. All origins are lost, and the backup is restored as backup.md says. The operator then
repeats a change of settings, as `restore` tells them to, and later removes origin-2.

Expected: both commands succeed; no other command is running.
Got: both always exit 1 with "another command has changed ... since this one began".

--control leaves out the backup and the restore.
"""

import time

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.consensus import ConsensusCluster


@pytest.mark.manual
def test_restore_blocks_administrative_commands():
    with ConsensusCluster(3, 1) as cluster:
        restored, _, readded = cluster.origins

        def run_checked(*arguments, **options):
            result = cluster.run_command(*arguments, **options)
            require_condition(result.returncode == 0, f"{arguments} exited {result.returncode}: {result.output}")

        def write_settings(version):
            path = cluster.directory / "settings.toml"
            path.write_text(f'[[location]]\nprefix = "/"\nheaders.X-Version = "{version}"\n')
            return path

        cluster.restart_origins()
        run_checked("settings", write_settings("old"))
        run_checked("origins remove", readded["name"])
        run_checked("origins add", readded["name"], readded["link_address"])

        if not IS_CONTROL:
            run_checked("backup", cluster.directory / "backup")
            for origin in cluster.origins:
                cluster.kill_node(origin)
            for origin in cluster.origins:
                cluster.erase_disk(origin)
            run_checked("restore", "--replace-site", cluster.directory / "backup", config=restored["config"])
        cluster.restart_origins()
        cluster.publish_files({"file": b"content"})

        for _ in range(5):
            results = [
                cluster.run_command("settings", write_settings("new")),
                cluster.run_command("origins remove", readded["name"]),
            ]
            if any(result.returncode == 0 for result in results):
                break
            time.sleep(3)
        for result in results:
            log_line(f"exit {result.returncode}: {result.output}")
        version = cluster.fetch_until_answered("/hello.txt", 15)[2].get("X-Version")
        assert version == "new" and all(result.returncode == 0 for result in results), (
            f"settings exited {results[0].returncode} and origins remove {results[1].returncode}; responses have X-Version: {version}"
        )
