"""Clusters with the default settings, and the manual's procedures for them."""

import contextlib
import json
import shutil
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, Self

from promises.history import History
from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.case import log_line
from regressions.support.cluster import BINARY
from regressions.support.waiting import wait_until

Node = dict[str, Any]
COMMAND_DEADLINE_SECONDS = 150


class Site(BucketCluster):
    """Its content is in `server`'s bucket only if `has_bucket`. Each pair of origins has a region if `has_regions`."""

    def __init__(
        self,
        server: S3Server,
        history: History,
        output_directory: Path,
        has_bucket: bool = False,
        has_regions: bool = False,
        origin_settings: Sequence[str] = (),
        binary: Path = BINARY,
    ) -> None:
        self.history, self.output_directory, self.has_regions = history, output_directory, has_regions
        settings = ("workers=2", *origin_settings, *["store.deletion_delay=0s"] * has_bucket)
        options = {"edge_settings": ["relay.workers=2"], "region_count": 2, "binary": binary}
        super().__init__(server, 4 if has_regions else 3, 4, settings, is_configured=has_bucket, **options)
        index = self.command.index("concentrate_load=false")
        del self.command[index - 1 : index + 1]

    def __enter__(self) -> Self:
        super().__enter__()
        if self.has_regions:
            for index, origin in enumerate(self.origins):
                self.edit_config(origin, r"\A", f'region = "region-{index // 2}"\n')
            self.restart_origins()
            assert wait_until(lambda: len(self.list_origins()["read_groups"]) == 2, 60), "no read groups formed"
        return self

    def __exit__(self, *arguments: object) -> None:
        for node in self.origins + self.edges:
            shutil.copy(node["log"], self.output_directory / f"{node['name']}.log")
            panics = [
                line for line in Path(node["log"]).read_text(errors="replace").splitlines() if "panicked at" in line
            ]
            self.history.check_condition(not panics, "recovery", f"{node['name']}: {panics}")
        super().__exit__(*arguments)

    def start_node(self, node: Node, environment: dict[str, str] | None = None) -> None:
        # The `cluster.json` of release 0.1.0 lacks the key.
        node.setdefault("log", str(self.directory / f"{node['name']}.log"))
        default_environment, self.environment = self.environment, environment or self.environment
        super().start_node(node)
        self.environment = default_environment

    def run_checked(self, command: str, *arguments: object, **options: Any) -> str:
        result = self.run_command(command, *arguments, **options)
        assert result.returncode == 0, f"`{command}` {arguments} exited with {result.returncode}: {result.output}"
        return result.stdout

    def read_json(self, command: str, *arguments: object) -> Any:
        return json.loads(self.run_checked(command, *arguments, "--json"))

    def install_binary(self, binary: Path) -> None:
        temporary_path = self.program.with_name("splitkey.new")
        temporary_path.symlink_to(binary)
        temporary_path.replace(self.program)

    def restart_in_place(self, node: Node) -> None:
        log_line("restart", node["name"], self.run_checked("restart", config=node["config"]).strip())

    def start_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self.start_node(node)
        for node in nodes:
            self.wait_until_ready(node, COMMAND_DEADLINE_SECONDS)

    def restore_backup(self, backup_directory: Path, *arguments: str) -> None:
        for origin in self.origins:
            self.kill_node(origin)
            self.erase_disk(origin)
        self.run_checked("restore", "--replace-site", backup_directory, *arguments, config=self.origins[0]["config"])
        self.start_nodes(self.origins)
        for edge in self.edges:
            assert self.fetch_until_answered("/hello.txt", 90, edge)[0] == 200, f"{edge['name']} does not serve"

    @contextlib.contextmanager
    def create_file(self, text: str) -> Iterator[str]:
        with tempfile.NamedTemporaryFile("w", dir=self.directory) as file:
            file.write(text)
            file.flush()
            yield file.name

    def wait_for_healthy_status(self) -> list[Any]:
        """Returns the problems that `status` still reports after a minute. The workload's files are too small for offload."""
        list_problems = lambda: [
            item for item in self.read_json("status")["problems"] if item["kind"] != "origin_share"
        ]
        wait_until(lambda: not list_problems(), 60, 1)
        return list_problems()

    def find_copies(self, marker: bytes) -> list[str]:
        """Returns the files of nodes and the objects of the bucket that contain `marker`."""
        directories = [node["data_directory"] for node in self.origins + self.edges]
        command = ["grep", "-rlsFa", "--devices=skip", "--", marker, *directories]
        paths = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
        return paths + [key for key in self.server.list_objects() if marker in self.server.read_object(key)]
