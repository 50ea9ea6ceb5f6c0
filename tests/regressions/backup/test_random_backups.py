"""BAK-1, BAK-2, BAK-6, BKT-6: every backup that exits with 0 restores whole within its life, and destroys no other.

A seeded sequence mixes publishes, blocks, takedowns, moves, backups of both kinds, killed backups and restores, while the
bucket fails at times. A spare origin rehearses the restore of the backups, and its export must equal the model.
Two sequences that chance rarely produces run in turn at every tenth step, whatever the seed and the timing.
The environment variables BACKUP_SEED, BACKUP_STEP_COUNT and BACKUP_ORIGIN_COUNT choose another sequence.
"""

import collections
import contextlib
import dataclasses
import itertools
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import log_line
from regressions.support.cluster import KIB, start_command
from regressions.support.commands import run_checked, run_logged
from regressions.support.identity import isolate_origins, start_nodes
from regressions.support.waiting import wait_until

DELETION_DELAY = 20
SETTINGS = (
    "publishing.audit_interval=300ms",
    "publishing.minimum_retention=0s",
    "publishing.retained_generations=2",
    f"store.deletion_delay={DELETION_DELAY}s",
)
FAULTS = [
    *((operation, fault) for operation in ("*", "GET", "PUT", "DELETE") for fault in ("reset", "throttle", "hold")),
    *(("PUT", "lose-reply"), ("DELETE", "lose-reply"), ("GET", "corrupt"), ("GET", "truncate"), ("LIST", "forbid")),
]


@dataclasses.dataclass(frozen=True)
class SiteState:
    files: dict = dataclasses.field(default_factory=dict)
    blocks: frozenset = frozenset()
    # The numbers of the changes that have led to this state.
    history: tuple = ()


@dataclasses.dataclass(frozen=True)
class Backup:
    """A copy of a scheduled directory. After a failed run, it may have any of `states`."""

    directory: Path
    states: tuple
    is_catalog_only: bool
    start_time: float
    takedown_count: int


class Scenario:
    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        *self.members, self.spare = cluster.origins
        self.state, self.numbers, self.counts = SiteState(), itertools.count(), collections.Counter()
        self.backups, self.unchecked_backups = [], []
        # In order, the content of each "HASH SIZE" that has been taken down.
        self.takedowns = {}
        # By scheduled directory, the backup of its last run.
        self.latest_backups = {}
        self.scheduled_directories = [self.create_directory() for _ in range(2)]

        run_checked(cluster, "origins remove", self.spare["name"])
        cluster.kill_node(cluster.edges[0])
        self.rehearsal_config = isolate_origins(cluster, [self.spare])
        self.rehearsal_config.write_text("rehearsal = true\n" + self.rehearsal_config.read_text())
        for config in (cluster.admin_config, *(member["config"] for member in self.members)):
            cluster.delete_origin_entry(config, self.spare["name"])

    def create_directory(self):
        return Path(tempfile.mkdtemp(dir=self.cluster.directory))

    def change_state(self, **changes):
        self.state = dataclasses.replace(self.state, history=(*self.state.history, next(self.numbers)), **changes)

    @contextlib.contextmanager
    def inject_fault(self):
        """At times, makes the bucket fail from now on for up to 2 s."""
        if self.random.random() < 0.7:
            yield
            return
        self.cluster.proxy.faults = dict([self.random.choice(FAULTS)])
        log_line("fault:", self.cluster.proxy.faults)
        timer = threading.Timer(self.random.uniform(0.3, 2), setattr, (self.cluster.proxy, "faults", {}))
        timer.start()
        yield
        timer.join()

    def publish_files(self):
        files = {name: content for name, content in self.state.files.items() if self.random.random() < 0.6}
        for _ in range(12):
            size = self.random.choice((1, 2, 4, 8, 16, 600)) * KIB
            files[f"pool/{self.random.randrange(30)}"] = self.random.randbytes(size)

        def run_publish():
            process = self.cluster.start_publish(files, "--delete", "--max-delete", "1000")
            log_line(process.communicate()[0].strip())
            return process.returncode == 0

        with self.inject_fault():
            assert wait_until(run_publish, 120, 0.5)
        self.change_state(files=files)

    def block_network(self):
        network = "10.{}.{}.0/24".format(*divmod(next(self.numbers), 256))
        run_checked(self.cluster, "block", network)
        self.change_state(blocks=self.state.blocks | {network})

    def take_down_file(self, name=None):
        """The manual asks for a backup after a takedown."""
        files = dict(self.state.files)
        name = name or self.random.choice(sorted(files))
        with self.inject_fault():
            run_checked(self.cluster, "takedown", f"/{name}")
            [blob] = set(re.findall(r"\w{64} \d+", run_checked(self.cluster, "takedown --list").stdout)) - set(
                self.takedowns
            )
            self.takedowns[blob] = files.pop(name)
            self.change_state(files=files)
            self.run_backup(1, ["--catalog-only"])

    def take_down_packed_file(self):
        """An earlier catalog-only backup needs the pack's other files after the content has left the bucket."""
        run_checked(self.cluster, "store move", "bucket")
        self.resume_collection()
        old_contents = set(self.state.files.values())
        self.publish_files()
        content = min((own for own in self.state.files.values() if own not in old_contents), key=len)
        earlier = self.complete_backup(1, ["--catalog-only"])
        self.take_down_file(next(name for name, own in self.state.files.items() if own == content))
        assert wait_until(lambda: not self.cluster.server.find_keys(content), 120, 0.5)
        self.rehearse_backups(lambda backup: backup is earlier)

    def lose_newest_backup(self):
        """The site returns to an earlier backup of the same generation, and the scheduled run follows."""
        earlier = self.complete_backup(0, [])
        self.block_network()
        self.complete_backup(0, [])
        self.state = self.restore_backup(earlier, self.members, "--replace-site", None)
        self.complete_backup(0, [])

    def is_in_bucket(self):
        return wait_until(self.cluster.get_store_report, 60)["phase"] == "bucket"

    def move_store(self):
        """The move continues after its command has been killed."""
        process = start_command(self.cluster, "store move", "local" if self.is_in_bucket() else "bucket")
        with self.inject_fault(), contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(self.random.choice((0.3, 5)))
        process.kill()
        log_line(process.communicate()[0].strip())

    def resume_collection(self):
        run_logged(self.cluster, "store resume-collection")

    def back_up_site(self):
        """The first directory is for full runs and the second for catalog-only ones, but some runs err."""
        index = self.random.randrange(2)
        arguments = (
            ["--catalog-only"] * (index == 1) if self.random.random() < 0.85 else ["--catalog-only"] * (index == 0)
        )
        arguments += ["--verify"] * (self.random.random() < 0.2)
        timeout = self.random.uniform(0, 0.3) if self.random.random() < 0.25 else None
        with self.inject_fault():
            self.run_backup(index, arguments, timeout)

    def complete_backup(self, index, arguments):
        """A refused run is repeated in a new directory."""
        assert self.run_backup(index, arguments) == 0 or self.run_backup(index, arguments) == 0
        return self.backups[-1]

    def run_backup(self, index, arguments, timeout=None):
        """Returns the exit status."""
        directory, start_time = self.scheduled_directories[index], time.monotonic()
        process = start_command(self.cluster, "backup", directory, *arguments)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(timeout)
        process.kill()
        output, previous = process.communicate()[0], self.latest_backups.get(directory)
        log_line(f"backup {index} {arguments} -> exit {process.returncode}: {output.strip()}")
        is_catalog_only = "--catalog-only" in arguments
        if process.returncode == 0:
            backup = Backup(directory, (self.state,), is_catalog_only, start_time, len(self.takedowns))
            self.latest_backups[directory] = backup
            self.backups.append(self.copy_backup(backup))
            if previous and not any(self.is_ancestor(state) for state in previous.states):
                self.check_preserved_catalogs(previous)
        elif previous and "Backed up" not in output:
            # The previous backup is whole, unless the run was killed after it had replaced it.
            states = (*previous.states, self.state) if process.returncode < 0 else previous.states
            is_catalog_only = previous.is_catalog_only or (is_catalog_only and process.returncode < 0)
            self.latest_backups[directory] = dataclasses.replace(
                previous, states=states, is_catalog_only=is_catalog_only
            )
            self.copy_backup(self.latest_backups[directory])
        else:
            self.latest_backups.pop(directory, None)
        if "name another directory" in output:
            self.scheduled_directories[index] = self.create_directory()
        return process.returncode

    def is_ancestor(self, state):
        return self.state.history[: len(state.history)] == state.history

    def copy_backup(self, backup):
        copy = dataclasses.replace(backup, directory=self.create_directory() / "copy")
        subprocess.run(["cp", "-al", backup.directory, copy.directory], check=True)
        self.unchecked_backups.append(copy)
        return copy

    def check_preserved_catalogs(self, previous):
        """The site has lost the state of `previous`, which a run has replaced."""
        paths = list(previous.directory.glob("catalog.generation-*"))
        assert paths, "the run has erased a lost history"
        copy = self.copy_backup(previous)
        (copy.directory / max(paths, key=lambda path: path.stat().st_mtime).name).replace(copy.directory / "catalog")

    def is_valid(self, backup):
        return not backup.is_catalog_only or time.monotonic() < backup.start_time + DELETION_DELAY

    def restore_backup(self, backup, origins, purpose, config):
        """Returns the restored state, or None if the backup's life has ended before that was read."""
        for origin in origins:
            self.cluster.kill_node(origin)
        for origin in origins:
            shutil.rmtree(origin["data_directory"], ignore_errors=True)
        takedowns = dict(list(self.takedowns.items())[backup.takedown_count :])
        arguments = [f"--takedown-content={blob}" for blob in takedowns]
        result = run_logged(self.cluster, "restore", purpose, backup.directory, *arguments, config=origins[0]["config"])
        if result.returncode == 0:
            start_nodes(self.cluster, origins)
        # An export that misses a file fails only at its timeout, after any backup's life. One that starts in time has
        # another DELETION_DELAY, because the site keeps objects for twice a delay this short.
        is_valid = self.is_valid(backup)
        if result.returncode == 0:
            output_directory = self.create_directory()
            result = run_logged(self.cluster, "export", output_directory, "--timeout=30s", config=config)
        if result.returncode != 0:
            assert not is_valid, f"{backup.directory} does not restore: {result.output}"
            return None
        paths = (path for path in output_directory.rglob("[!.]*") if path.is_file())
        files = {str(path.relative_to(output_directory)): path.read_bytes() for path in paths}
        blocks = {word for word in run_checked(self.cluster, "blocks", config=config).stdout.split() if "/24" in word}
        shutil.rmtree(output_directory)
        select_files = lambda state: {name: own for name, own in state.files.items() if own not in takedowns.values()}
        states = [state for state in backup.states if (select_files(state), state.blocks) == (files, blocks)]
        assert states, f"{backup.directory} restores to {sorted(files)} and {blocks}"
        self.counts[purpose, "catalog-only" if backup.is_catalog_only else "full"] += 1
        return dataclasses.replace(states[-1], files=files)

    def rehearse_backups(self, predicate):
        for backup in [backup for backup in self.unchecked_backups if predicate(backup)]:
            self.unchecked_backups.remove(backup)
            if self.is_valid(backup):
                self.restore_backup(backup, [self.spare], "--rehearsal", self.rehearsal_config)
                self.cluster.kill_node(self.spare)

    def restore_site(self):
        backup = self.random.choice([backup for backup in self.backups if self.is_valid(backup)][-3:])
        restore = lambda backup: self.restore_backup(backup, self.members, "--replace-site", None)
        self.state = restore(backup) or restore(self.backups[0])

    def run_steps(self, step_count):
        weights = {
            self.publish_files: 4,
            self.block_network: 2,
            self.take_down_file: 2,
            self.move_store: 2,
            self.back_up_site: 8,
            self.restore_site: 2,
            self.resume_collection: 1,
        }
        self.publish_files()
        self.run_backup(0, [])
        self.run_backup(1, ["--catalog-only"])
        fixed_actions = itertools.cycle((self.lose_newest_backup, self.take_down_packed_file))
        for step in range(1, step_count + 1):
            if step % 10 == 5:
                action = next(fixed_actions)
                log_line(f"before step {step}: {action.__name__}")
                action()
            # Most of the risk is in the bucket, which a site leaves with each restore of a full backup.
            weights[self.move_store] = 2 if self.is_in_bucket() else 12
            [action] = self.random.choices(list(weights), list(weights.values()))
            log_line(f"step {step}: {action.__name__}")
            # A catalog-only backup is checked late in its life, and a full one at the end.
            self.rehearse_backups(
                lambda backup: backup.is_catalog_only and time.monotonic() - backup.start_time > DELETION_DELAY / 2
            )
            action()
        self.rehearse_backups(lambda backup: backup.is_catalog_only)
        self.rehearse_backups(lambda _: True)


def test_random_backups():
    origin_count = int(os.environ.get("BACKUP_ORIGIN_COUNT", "1")) + 1
    with S3Server() as server, BucketCluster(server, origin_count, origin_settings=SETTINGS) as cluster:
        scenario = Scenario(cluster, int(os.environ.get("BACKUP_SEED", "1")))
        scenario.run_steps(int(os.environ.get("BACKUP_STEP_COUNT", "40")))
    log_line("restored:", dict(scenario.counts))
    assert scenario.counts["--rehearsal", "full"] and scenario.counts["--rehearsal", "catalog-only"]
