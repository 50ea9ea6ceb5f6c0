"""Cluster with the operator and client actions of the consensus tests."""

import contextlib
import http.client
import itertools
import json
import os
import re
import resource
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from regressions.support.cluster import Cluster, DeployedCluster, write_files
from regressions.support.tcp_proxies import StallingProxy
from regressions.support.waiting import wait_until


class ConsensusCluster(Cluster):
    def list_origins(self):
        result = self.run_command("origins list", "--json")
        return (
            json.loads(result.stdout)
            if result.returncode == 0
            else {"origins": [], "read_groups": {}, "problem": result.output}
        )

    def get_roles(self):
        return {origin["name"]: origin["role"] for origin in self.list_origins()["origins"]}

    def find_leader(self, timeout=10):
        def find_once():
            roles = self.get_roles()
            return next((origin for origin in self.origins if roles.get(origin["name"]) == "leader"), None)

        return wait_until(find_once, timeout)

    def elect_leader(self, origin):
        """Replaces the leader of three voters by `origin`, which keeps running.

        A follower of openraft draws a new election timeout only when it campaigns, so one with a long timeout can lose
        every election. The third voter is therefore paused until `origin` has campaigned.
        """
        for _ in range(20):
            wait_until(lambda: sorted(self.get_roles().values()) == ["leader", "voter", "voter"], 30)
            if (leader := self.find_leader()) is origin:
                return
            (third_voter,) = (node for node in self.origins if node not in (origin, leader))
            self.signal_node(third_voter, signal.SIGSTOP)
            self.kill_node(leader)
            time.sleep(1)
            self.signal_node(third_voter, signal.SIGCONT)
            self.start_node(leader)
            self.wait_until_ready(leader)

    def signal_node(self, node, signal_number):
        for pid in self.list_pids(node):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def is_ready(self, node):
        try:
            self.get_endpoint(node, "/ready")
            return True
        except OSError:
            return False

    def fetch_path(self, path, edge=None, headers=None, timeout=8):
        """Returns the status, body and headers, with status 0 for a failed connection."""
        connection = http.client.HTTPSConnection(
            "localhost", (edge or self.edges[0])["port"], context=self.tls_context, timeout=timeout
        )
        try:
            connection.request("GET", path, headers=headers or {})
            response = connection.getresponse()
            return response.status, response.read(), response.headers
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error).encode(), {}
        finally:
            connection.close()

    def fetch_until_answered(self, path, timeout, edge=None):
        """Repeats the request while it is refused, for at most `timeout` seconds."""
        deadline = time.monotonic() + timeout
        while (response := self.fetch_path(path, edge))[0] in (0, 503) and time.monotonic() < deadline:
            time.sleep(0.2)
        return response

    def start_publish(self, files, *arguments, config=None):
        directory = tempfile.mkdtemp(dir=self.directory)
        write_files(directory, files)
        process = subprocess.Popen(
            [self.program, "publish", "--config", config or self.admin_config, directory, *arguments],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.environment,
        )
        self.children.append(process)
        return process

    def erase_disk(self, origin):
        shutil.rmtree(origin["data_directory"])

    def delete_origin_entry(self, config, name):
        """Deletes the origin `name` from the `origins` list of the file `config`."""
        path = Path(config)
        path.write_text(re.sub(rf'\[\[origins\]\]\naddress = "[^"]*"\nname = "{name}"\n', "", path.read_text()))

    def create_admin_config(self, origins):
        """Returns a copy of admin.toml that lists only `origins`."""
        path = Path(self.admin_config).with_name("admin-" + "-".join(origin["name"] for origin in origins) + ".toml")
        shutil.copy(self.admin_config, path)
        for origin in self.origins:
            if origin not in origins:
                self.delete_origin_entry(path, origin["name"])
        return path

    def attach_edge(self, edge, origins):
        """Restarts `edge` so that it uses only `origins`."""
        for origin in self.origins:
            if origin not in origins:
                self.delete_origin_entry(edge["config"], origin["name"])
        self.edit_config(edge, r"\Z", "\n[control]\ndiscover_origins = false\n")
        self.kill_node(edge)
        self.start_node(edge)
        self.wait_until_ready(edge)

    def stop_node(self, node, timeout=20):
        self.signal_node(node, signal.SIGTERM)
        wait_until(lambda: not self.list_pids(node), timeout)
        self.kill_node(node)

    def restart_origins(self, erased_origin=None):
        for origin in self.origins:
            self.kill_node(origin)
        if erased_origin:
            self.erase_disk(erased_origin)
        for origin in self.origins:
            self.start_node(origin)
        for node in self.origins + self.edges:
            self.wait_until_ready(node)

    def route_through_proxies(self):
        """From their next start, origins reach each other through proxies. Returns those by source and target name."""
        proxies = {}
        for source, target in itertools.permutations(self.origins, 2):
            proxy = proxies[source["name"], target["name"]] = StallingProxy(
                int(target["link_address"].rsplit(":", 1)[1])
            )
            self.edit_config(
                source, re.escape(f'\naddress = "{target["link_address"]}"'), f'\naddress = "127.0.0.1:{proxy.port}"'
            )
        return proxies


class DeployedConsensusCluster(ConsensusCluster, DeployedCluster):
    """A `ConsensusCluster` with the deployed defaults."""


class PipedLogCluster(ConsensusCluster):
    def start_node(self, node):
        """Logs through a pipe, which RLIMIT_FSIZE does not limit. The node inherits Python's ignoring of SIGXFSZ."""
        process = subprocess.Popen(
            [self.program, node["role"], "--config", node["config"]],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            stdin=subprocess.DEVNULL,
            env=self.environment,
            start_new_session=True,
            restore_signals=False,
        )
        with open(node["log"], "ab") as log:
            self.children += [process, subprocess.Popen(["cat"], stdin=process.stdout, stdout=log)]
        process.stdout.close()
        node["process_groups"].append(process.pid)

    def set_file_size_limit(self, node, limit):
        """With a `limit` of 0, every write of `node` to a file fails with EFBIG."""
        for pid in self.list_pids(node):
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))


def set_link(proxies, left, right, is_up):
    for proxy in (proxies[left["name"], right["name"]], proxies[right["name"], left["name"]]):
        for event in (proxy.is_sending, proxy.is_receiving):
            event.set() if is_up else event.clear()
