"""PUB-30: after any run of the manual's rsync job that exits with 0, the site equals a full publish.

Between such runs, the job loses its connection, gets a signal or loses the end of its list, and the operator rolls back,
removes a path or restores a backup. Without marks, the first run after an interruption may instead name what it leaves
out, and the operator then runs the full publish that it advises. So may the first run after a rollback or a restore
has undone that publish, which is in no list. RSYNC_JOB_SEED and RSYNC_JOB_STEPS choose another run.
"""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import stat
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, write_files
from regressions.support.commands import get_generation, restore_site, run_checked
from regressions.support.random_trees import RSYNC_OPTIONS, change_tree, describe_tree
from regressions.support.rsync_job import FULL_COMPARISON_MESSAGE, RsyncJob, start_rsync_daemon
from regressions.support.tcp_proxies import TruncatingProxy

SEED, STEP_COUNT = int(os.environ.get("RSYNC_JOB_SEED", "1")), int(os.environ.get("RSYNC_JOB_STEPS", "40"))
IMAGE_SIZE = 2 * MIB
FAULTS = ["cut", "signal", "power loss", "rollback", "remove", "restore"]
FAULT_WEIGHTS = [6, 6, 2, 5, 1, 1]


def describe_public_tree(root):
    def is_public(path):
        mode = path.lstat().st_mode
        required = stat.S_IROTH | (stat.S_IXOTH if stat.S_ISDIR(mode) else 0)
        return path == root or (
            path.name not in (".env", ".~tmp~") and mode & required == required and is_public(path.parent)
        )

    return {name: content for name, content in describe_tree(root).items() if is_public(root / name)}


class Scenario:
    def __init__(self, cluster):
        self.cluster, self.generator, self.upstream = cluster, random.Random(SEED), cluster.directory / "upstream"
        write_files(self.upstream, {"kept": b"kept"})
        (self.upstream / "random").mkdir()
        self.proxy = TruncatingProxy(start_rsync_daemon(cluster, self.upstream, cluster.directory / "rsyncd.conf"))
        self.job = RsyncJob(cluster, f"rsync://127.0.0.1:{self.proxy.port}/debian/", "--unmarked" not in ARGUMENTS)
        self.change_count, self.generations, self.counts, self.duration = 0, [], collections.Counter(), 0.0
        self.has_unlisted_changes, self.full_publish_generation = False, 0
        self.publish_options = ["--max-delete=10000", "--delete-after=1s"]

    def change_upstream(self):
        for _ in range(self.generator.randrange(1, 8)):
            self.change_count += 1
            change_tree(self.upstream / "random", self.generator, self.change_count)

    def start_job(self):
        return self.job.start(["--whole-file", *self.generator.choice(RSYNC_OPTIONS)], self.publish_options)

    def interrupt_job(self, fault):
        """The image sorts before the random paths, so rsync changes some of those before it prints them."""
        self.change_upstream()
        write_files(self.upstream, {"image": self.generator.randbytes(IMAGE_SIZE)})
        os.utime(self.upstream / "image", (self.change_count, self.change_count))
        previous_list = self.job.list_path.read_bytes() if self.job.list_path.exists() else b""
        if fault != "signal":
            self.proxy.schedule_cuts(self.generator.randrange(IMAGE_SIZE))
        process = self.start_job()
        if fault == "signal":
            time.sleep(self.generator.random() * self.duration)
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, self.generator.choice([signal.SIGKILL, signal.SIGTERM]))
        process.communicate(timeout=280)
        self.proxy.cut_count = 0
        self.counts["interrupted"] += process.returncode != 0
        self.has_unlisted_changes = True
        if fault == "power loss":
            synced_list = previous_list + b"# begin\n"
            if "--unmarked" in ARGUMENTS:
                # That job deletes only listed paths, so a lost deletion is the case W906.
                lines = self.job.list_path.read_bytes()[len(previous_list) :].splitlines(keepends=True)
                synced_list = previous_list + b"".join(line for line in lines if line.startswith(b"*deleting"))
            self.job.list_path.write_bytes(synced_list + bytes(self.generator.choice([0, 100])))

    def inject_fault(self, fault):
        cluster = self.cluster
        if fault == "rollback":
            options = self.generator.choice([[], ["--delete-after=1s"], ["--delete-after=1h"]])
            target = self.generator.choice(self.generations[-4:])
            self.has_unlisted_changes |= target < self.full_publish_generation
            run_checked(cluster, "rollback", target, "--prefix=/debian", "--include-private", "--hold", *options)
            if self.generator.random() < 0.3:
                self.change_upstream()
                self.start_job().communicate(timeout=280)
            run_checked(cluster, "hold", "--release", "/debian")
        elif fault == "remove":
            cluster.run_command("remove", "/debian/random")
            if "--unmarked" in ARGUMENTS and (self.job.source / "random").exists():
                # That job undoes no `remove` (W905), so the operator has rsync copy the directory again.
                shutil.rmtree(self.job.source / "random")
        elif fault == "restore":
            restore_site(cluster, cluster.directory / "backup")
            self.generations = [get_generation(cluster)]
            self.has_unlisted_changes |= self.full_publish_generation > 0
        else:
            self.interrupt_job(fault)

    def run_job(self):
        start_time = time.monotonic()
        process = self.start_job()
        output = process.communicate(timeout=280)[0]
        self.duration = time.monotonic() - start_time
        assert process.returncode == 0, output
        self.counts["full" if FULL_COMPARISON_MESSAGE in output else "listed"] += 1
        if self.has_unlisted_changes and "--unmarked" in ARGUMENTS and "run a full publish" in output:
            self.counts["advised"] += 1
            run_checked(self.cluster, "publish", self.job.source, "--prefix=/debian", *self.publish_options)
            self.full_publish_generation = get_generation(self.cluster)
        self.has_unlisted_changes = False
        self.generations.append(get_generation(self.cluster))
        return output

    def check_site(self, description):
        arguments = [self.job.source, "--prefix=/debian", *self.publish_options, "--dry-run", "--json"]
        assert json.loads(run_checked(self.cluster, "publish", *arguments).stdout)["changes"] == [], description
        export = self.cluster.directory / "export"
        run_checked(self.cluster, "export", export, "--prefix=/debian", "--update")
        # The export also has the paths that are about to expire.
        assert describe_public_tree(self.job.source).items() <= describe_tree(export).items(), description


@pytest.mark.bug("W600", "--marked")
@pytest.mark.bug("W618", "--unmarked")
def test_rsync_job_survives_faults(cluster):
    scenario = Scenario(cluster)
    generator = scenario.generator
    scenario.run_job()
    run_checked(cluster, "backup", cluster.directory / "backup")
    for step in range(STEP_COUNT):
        fault_count = 0 if IS_CONTROL else generator.choice([0, 0, 1, 1, 2])
        faults = generator.choices(FAULTS, FAULT_WEIGHTS, k=fault_count)
        for fault in faults:
            scenario.inject_fault(fault)
        scenario.counts.update(faults)
        if generator.random() < 0.8:
            scenario.change_upstream()
        output = scenario.run_job()
        scenario.check_site(f"seed {SEED}, step {step}, after {faults}: {output}")
    log_line(dict(scenario.counts))
    require_condition(IS_CONTROL or scenario.counts["interrupted"] > 0, "no job was interrupted")
    assert (scenario.counts["listed"] > 0) == ("--marked" in ARGUMENTS)
