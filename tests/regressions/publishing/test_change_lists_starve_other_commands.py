"""PUB-13, PUB-24: a command makes progress in an archive that gets continuous change lists, and none of those is lost.

Trigger: two jobs publish one new file after another. The command is 200 ms from the origin, so each of its attempts
overlaps several of them. Expected: every command exits with 0, and the site has exactly the files of the generations
that follow it. Got: exit 3 on every run.

--rollback and --delete compare the whole archive. --thinned publishes another file, and conflicts with nothing, but the
archive thins away its base generation. --confirmations (H65) has unchanged publishes of 4,000 names instead of change lists.
--control leaves out the jobs.
"""

import itertools
import json
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import Cluster, write_files
from regressions.support.http_client import get_response
from regressions.support.tcp_proxies import start_link

THINNING_SETTINGS = ["publishing.max_generations=2", "publishing.retained_generations=1"]


@pytest.mark.bug("H350", "--rollback")
@pytest.mark.bug("H350", "--delete")
@pytest.mark.bug("H351", "--thinned")
@pytest.mark.bug("H65", "--confirmations")
def test_change_lists_starve_other_commands():
    stop_event, results = threading.Event(), {}

    def run_job(job_index):
        source = cluster.directory / f"job-{job_index}"
        if "--confirmations" in ARGUMENTS:
            source = cluster.directory / "names"
        for index in itertools.count():
            if IS_CONTROL or stop_event.wait(0.02):
                return
            path, options = f"pool/{job_index}-{index}", []
            if "--confirmations" not in ARGUMENTS:
                write_files(source, {path: path.encode(), "list": f"{path}\n".encode()})
                options = ["--files-from", source / "list"]
            results[path] = cluster.run_command("publish", source, "--prefix", "/pypi", "--json", *options)

    with Cluster(origin_settings=THINNING_SETTINGS if "--thinned" in ARGUMENTS else []) as cluster:
        source, names = cluster.directory / "source", cluster.directory / "names"
        write_files(source, {"pool/kept": b"kept", "index": b"old"})
        first = cluster.run_command("publish", source, "--prefix", "/pypi", "--json")
        require_condition(first.returncode == 0, "publish failed")
        if "--confirmations" in ARGUMENTS:
            write_files(names, {f"project-with-a-long-name-{index}": b"" for index in range(4000)})
            require_condition(cluster.run_command("publish", names, "--prefix", "/pypi").returncode == 0, "failed")
        write_files(source, {"index": b"new"})
        command = ["publish", source]
        if "--rollback" in ARGUMENTS:
            command = ["rollback", str(json.loads(first.stdout)["generation"])]
        elif "--delete" in ARGUMENTS:
            command += ["--delete", "--max-delete", "1000000"]
        address = cluster.origins[0]["link_address"]
        port = start_link(int(address.rsplit(":", 1)[1]), one_way_delay=0.1)
        distant_config = Path(cluster.admin_config).with_name("distant.toml")
        distant_config.write_text(Path(cluster.admin_config).read_text().replace(address, f"127.0.0.1:{port}"))
        with ThreadPoolExecutor() as executor:
            jobs = [executor.submit(run_job, index) for index in range(2)]
            result = cluster.run_command(*command, "--prefix", "/pypi", "--json", config=distant_config)
            stop_event.set()
            for job in jobs:
                job.result()

        assert result.returncode == 0, f"exit {result.returncode} after {result.duration} s: {result.output}"
        assert [own.output for own in results.values() if own.returncode] == []
        assert get_response(cluster, "/pypi/index")[2] == (b"old" if "--rollback" in ARGUMENTS else b"new")
        if "--confirmations" not in ARGUMENTS:
            last_removed = 0 if "--thinned" in ARGUMENTS else json.loads(result.stdout)["generation"]
            expected = {path for path, own in results.items() if json.loads(own.stdout)["generation"] > last_removed}
            assert {path for path in results if get_response(cluster, f"/pypi/{path}")[0] == 200} == expected
