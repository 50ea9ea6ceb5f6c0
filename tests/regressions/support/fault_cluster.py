"""Cluster for resource faults: unprivileged nodes, resource limits and a blocking client."""

import contextlib
import http.client
import os
import random
import resource
import subprocess
from pathlib import Path

from regressions.support.cluster import Cluster


class FaultCluster(Cluster):
    """`is_unprivileged` runs the nodes under an unused user ID if the script is root, to which RLIMIT_NPROC does not apply."""

    def __init__(self, *arguments, is_unprivileged=False, **options):
        super().__init__(*arguments, **options)
        self.user_id = random.randrange(50_000, 60_000) if is_unprivileged and os.geteuid() == 0 else None

    def start_node(self, node, stderr=None):
        if self.user_id:
            subprocess.run(
                ["chown", "-Rh", f"{self.user_id}:{self.user_id}", self.directory],
                stderr=subprocess.DEVNULL,
                check=False,
            )
        with open(node["log"], "ab") as log:
            process = subprocess.Popen(
                [str(self.program), node["role"], "--config", node["config"]],
                stdout=log,
                stderr=stderr or log,
                stdin=subprocess.DEVNULL,
                env=self.environment,
                start_new_session=True,
                user=self.user_id,
                group=self.user_id,
            )
        self.children.append(process)
        node["process_groups"].append(process.pid)
        node["process"] = process
        return process

    @contextlib.contextmanager
    def lower_soft_limit(self, nodes, name, value):
        """Sets the soft limit `name` (`nproc` or `nofile`) of `nodes` to `value`, and to the hard limit afterwards."""

        def set_limits(limit):
            for node in nodes:
                if node["process"].poll() is None:
                    subprocess.run(
                        ["prlimit", f"--pid={node['process'].pid}", f"--{name}={limit}:"],
                        user=self.user_id,
                        group=self.user_id,
                        check=True,
                    )

        set_limits(value)
        try:
            yield
        finally:
            set_limits(resource.getrlimit(getattr(resource, f"RLIMIT_{name.upper()}"))[1])

    def fetch_path(self, path, edge=None, timeout=15):
        """Returns the status and the body, or the name of the exception and no body."""
        connection = http.client.HTTPSConnection(
            "localhost", (edge or self.edges[0])["port"], context=self.tls_context, timeout=timeout
        )
        try:
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read()
        except (OSError, http.client.HTTPException) as error:
            return type(error).__name__, b""
        finally:
            connection.close()

    def get_readiness(self, node):
        try:
            return self.get_endpoint(node, "/ready").strip()
        except OSError as error:
            return str(error)

    def list_panics(self, node):
        lines = Path(node["log"]).read_text(errors="replace").splitlines() + [""]
        return [f"{line} {lines[index + 1]}" for index, line in enumerate(lines) if "panicked at" in line]
