"""The publisher of one archive, the administrator of rules and blocks, and an exporter."""

import os
import random
import re
import subprocess
import time
from collections.abc import Callable, Sequence
from pathlib import Path

from promises.history import History, Register
from promises.site import COMMAND_DEADLINE_SECONDS, Site
from regressions.support.cluster import KIB, MIB, write_files

Tree = dict[str, bytes]
FILE_NAMES = [f"{directory}/file-{index}" for directory in ("dists", "pool") for index in range(8)]
SIZES = [100, 3 * KIB, 3 * KIB, 20 * KIB, 60 * KIB, 250 * KIB, 300 * KIB]
LARGE_SIZE = 2 * MIB + 500 * KIB
INDEX_NAME = "dists/index"
SECRET_NAME = "pool/secret"
SECRET_MARKER = b"content-that-is-taken-down"
DENIED_AGENT_COUNT = 3
BLOCKED_ADDRESSES = ["127.1.0.1", "127.2.0.1"]


class Writer:
    """Unless `expects_faults`, the first attempt of each command must succeed."""

    def __init__(self, site: Site, history: History, seed: str) -> None:
        self.site, self.history, self.random, self.expects_faults = site, history, random.Random(seed), False

    def repeat_command(self, command: str, *arguments: object, program: Path | None = None) -> str:
        """Returns the output of the attempt that succeeds."""
        deadline = time.monotonic() + COMMAND_DEADLINE_SECONDS
        line = [program or self.site.program, *command.split(), "--config", self.site.admin_config]
        while True:
            result = subprocess.run(
                line + list(map(str, arguments)), capture_output=True, text=True, env=self.site.environment, check=False
            )
            if result.returncode == 0:
                return result.stdout + result.stderr
            description = f"`{command}` {arguments} exited with {result.returncode}: {result.stderr[-400:]}"
            self.history.record_event("failed command", description=description)
            self.history.check_condition(self.expects_faults, "continuity", description)
            assert time.monotonic() < deadline, description
            time.sleep(0.3)


class Publisher(Writer):
    """Each change replaces INDEX_NAME and a few other files. `programs` take turns to run the commands."""

    def __init__(self, site: Site, history: History, seed: int, prefix: str, inner_name: str = "") -> None:
        super().__init__(site, history, f"{seed} {prefix}")
        self.prefix, self.register = prefix, Register[Tree](prefix, {})
        self.exclusions = [f"--exclude=/{inner_name}"] * bool(inner_name)
        self.rollback_options = ["--nested-archives=keep"] * bool(inner_name)
        self.upstream, self.source = (site.directory / name / prefix[1:].replace("/", "-") for name in ("up", "source"))
        self.source.mkdir(parents=True)
        self.programs: Sequence[Path | None] = [None]
        self.actions: list[Callable[[], None]] = [self.publish_tree] * 3 + [self.roll_back]
        self.rollback_targets: list[tuple[str, Tree]] = []

    def enable_change_lists(self) -> None:
        self.actions += [self.publish_lists] * 3 + [self.publish_itemized] * 2

    def create_content(self, size: int) -> bytes:
        return self.random.randbytes(size)

    def draw_tree(self) -> Tree:
        tree = {**self.register.get_latest_state(), INDEX_NAME: self.create_content(2 * KIB), "pool/kept": b"kept"}
        for name in self.random.sample(FILE_NAMES, self.random.choice([0, 1, 1, 2, 5])):
            if name in tree and self.random.random() < 0.3:
                del tree[name]
            else:
                is_large = self.random.random() < 0.03
                tree[name] = self.create_content(LARGE_SIZE if is_large else self.random.choice(SIZES))
        return tree

    def write_source(self, tree: Tree) -> str:
        """Returns rsync's list of changes. Modification times repeat and go back."""
        previous_tree = self.register.get_latest_state()
        for name in previous_tree.keys() - tree.keys():
            (self.upstream / name).unlink(missing_ok=True)
        changed = {name: content for name, content in tree.items() if previous_tree.get(name) is not content}
        write_files(self.upstream, changed)
        for name in changed:
            if self.random.random() < 0.3:
                os.utime(self.upstream / name, (1_700_000_000, 1_700_000_000))
        command = ["rsync", "-aH", "--checksum", "--delete", "--itemize-changes", f"{self.upstream}/", self.source]
        return subprocess.run(command, capture_output=True, text=True, check=True).stdout

    def commit_tree(self, tree: Tree, kind: str, command: str, *arguments: object) -> None:
        def commit() -> None:
            output = self.repeat_command(command, *arguments, program=self.random.choice(self.programs))
            self.rollback_targets.append((re.findall(r"generation (\d+) confirmed", output)[-1], tree))

        self.history.record_write(self.register, tree, kind, commit)

    def publish_source(self, tree: Tree, kind: str, *arguments: object) -> None:
        options = ["--prefix", self.prefix, "--max-delete=100", *self.exclusions]
        self.commit_tree(tree, kind, "publish", self.source, *options, *arguments)

    def publish_tree(self, tree: Tree | None = None) -> None:
        tree = tree or self.draw_tree()
        self.write_source(tree)
        self.publish_source(tree, "publish --delete", "--delete")

    def publish_lists(self) -> None:
        previous_tree, tree = self.register.get_latest_state(), self.draw_tree()
        self.write_source(tree)
        written = "".join(f"{name}\n" for name in tree if previous_tree.get(name) is not tree[name])
        removed = "".join(f"{name}\n" for name in previous_tree.keys() - tree.keys())
        with self.site.create_file(written) as written_list, self.site.create_file(removed) as removed_list:
            self.publish_source(tree, "--files-from", "--files-from", written_list, "--remove-from", removed_list)

    def publish_itemized(self) -> None:
        tree = self.draw_tree()
        with self.site.create_file(f"# begin\n{self.write_source(tree)}# end\n") as changes:
            self.publish_source(tree, "--itemized-from", "--itemized-from", changes)

    def roll_back(self) -> None:
        generation, tree = self.random.choice(self.rollback_targets[-5:])
        self.write_source(tree)
        self.commit_tree(tree, "rollback", "rollback", generation, "--prefix", self.prefix, *self.rollback_options)

    def take_down_file(self) -> None:
        """Publishes a file, and takes it down once clients have had time to cache it."""
        content = (SECRET_MARKER + self.create_content(4 * KIB)) * self.random.choice([1, 10, 100])
        tree = self.draw_tree()
        self.publish_tree({**tree, SECRET_NAME: content})
        self.rollback_targets[-1] = (self.rollback_targets[-1][0], tree)
        time.sleep(0.5)
        self.write_source(tree)
        arguments = [f"{self.prefix}/{SECRET_NAME}", "--generation", self.rollback_targets[-1][0]]
        self.history.record_write(self.register, tree, "takedown", lambda: self.repeat_command("takedown", *arguments))

    def run_step(self) -> None:
        self.random.choice(self.actions)()
        time.sleep(self.random.uniform(0, 0.6))


class Administrator(Writer):
    """Denies one of the agents `denied-N`, and blocks one of BLOCKED_ADDRESSES."""

    def __init__(self, site: Site, history: History, seed: int) -> None:
        super().__init__(site, history, f"{seed} administrator")
        self.denied_agent, self.blocked_address = Register("rules", ""), Register("blocks", "")

    def run_step(self) -> None:
        agent = f"denied-{self.random.randrange(DENIED_AGENT_COUNT)}"
        with self.site.create_file(f'[[rule]]\nname = "a"\naction = "deny"\nuser_agents = ["{agent}"]\n') as path:
            self.history.record_write(self.denied_agent, agent, "rules", lambda: self.repeat_command("rules", path))
        if self.random.random() < 0.2:
            address = self.random.choice(BLOCKED_ADDRESSES)
            with self.site.create_file(address) as path:
                block = lambda: self.repeat_command("block", "--file", path, "--list=test", "--replace")
                self.history.record_write(self.blocked_address, address, "block", block)
        time.sleep(1)


def read_tree(directory: Path) -> Tree:
    paths = (path for path in directory.rglob("*") if path.is_file() and path.name != ".splitkey-export")
    return {str(path.relative_to(directory)): path.read_bytes() for path in paths}


class Exporter(Writer):
    """Keeps a tree current with `export --update`, and a copy of it with rsync's comparison of sizes and dates."""

    def __init__(self, site: Site, history: History, register: Register[Tree]) -> None:
        super().__init__(site, history, "exporter")
        # A takedown can delete content during an export.
        self.register, self.expects_faults = register, True

    def run_step(self) -> None:
        directory, copy, start_time = self.site.directory / "export", self.site.directory / "copy", time.monotonic()
        self.repeat_command("export", directory, "--prefix", self.register.name, "--update")
        tree = read_tree(directory)
        self.history.record_event("export --update")
        self.history.record_read(self.register, start_time, tree.__eq__, f"the export has {sorted(tree)}")
        subprocess.run(["rsync", "-a", "--delete", f"{directory}/", copy], check=True)
        self.history.check_condition(read_tree(copy) == tree, "export", "rsync's copy differs from the export")
        time.sleep(1)
