"""Publishers and clients that run on threads while a scenario changes the cluster."""

import subprocess
import threading
import traceback
from typing import Protocol, Self

from promises.clients import Client, RestrictedClient
from promises.history import History
from promises.site import Site
from promises.writers import FILE_NAMES, INDEX_NAME, SECRET_MARKER, Administrator, Exporter, Publisher, read_tree
from regressions.support.cluster import BINARY, KIB, find_free_port, is_port_free
from regressions.support.waiting import wait_until

CLIENT_MODES = ["split"] * 12 + ["passthrough"] * 3 + ["digest"] * 3


class Actor(Protocol):
    expects_faults: bool

    def run_step(self) -> None: ...


class Workload:
    """`/a/inner` is an archive inside `/a`."""

    def __init__(self, site: Site, history: History, seed: int, expects_faults: bool) -> None:
        self.site, self.history, self.seed, self.expects_faults = site, history, seed, expects_faults
        self.publishers = [
            Publisher(site, history, seed, "/a", "inner"),
            Publisher(site, history, seed, "/a/inner"),
            Publisher(site, history, seed, "/b"),
        ]
        self.threads: list[threading.Thread] = []
        self.stop_event = threading.Event()

    def __enter__(self) -> Self:
        for publisher in self.publishers:
            publisher.publish_tree({name: publisher.create_content(KIB) for name in [*FILE_NAMES, INDEX_NAME]})
        trees, edge_ports = [publisher.register for publisher in self.publishers], [e["port"] for e in self.site.edges]
        proxy_port = find_free_port()
        command = [BINARY, "proxy", "localhost", "--cacert", self.site.ca_certificate]
        command += [f"--listen=127.0.0.1:{proxy_port}", *(f"--edge=127.0.0.1:{port}" for port in edge_ports)]
        with (self.site.output_directory / "proxy.log").open("w") as log:
            self.site.children.append(subprocess.Popen(command, stdout=log, stderr=log))
        assert wait_until(lambda: not is_port_free(proxy_port), 30, 0.5), "the proxy does not listen"
        for index, mode in enumerate(CLIENT_MODES):
            ports = [proxy_port] if mode == "digest" else edge_ports
            self.start_actor(Client(self.site, self.history, f"{self.seed} {index}", mode, ports, trees))
        for publisher in self.publishers:
            self.start_actor(publisher)
        return self

    def __exit__(self, *_: object) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def start_actor(self, actor: Actor) -> None:
        def repeat_step() -> None:
            try:
                while not self.stop_event.is_set():
                    actor.run_step()
            except Exception:  # noqa: BLE001
                self.history.check_condition(False, "workload", traceback.format_exc())

        actor.expects_faults |= self.expects_faults
        self.threads.append(threading.Thread(target=repeat_step))
        self.threads[-1].start()

    def enable_new_features(self) -> None:
        """Starts to use change lists, controls, exports and takedowns."""
        for publisher in self.publishers:
            publisher.programs = [None]
            publisher.enable_change_lists()
        self.publishers[2].actions.append(self.publishers[2].take_down_file)
        administrator = Administrator(self.site, self.history, self.seed)
        self.start_actor(administrator)
        self.start_actor(RestrictedClient(self.site, self.history, self.seed, administrator))
        self.start_actor(Exporter(self.site, self.history, self.publishers[2].register))

    def check_takedowns(self) -> None:
        assert self.history.counts["write takedown"] > 0, "the workload took nothing down"
        wait_until(lambda: not self.site.find_copies(SECRET_MARKER), 60, 3)
        copies = self.site.find_copies(SECRET_MARKER)
        self.history.check_condition(not copies, "takedown", f"content that is taken down remains in {copies}")

    def check_generations(self) -> None:
        """Compares exports with what was confirmed. An archive without inner ones must retain its newest generations."""
        for publisher in self.publishers:
            targets = publisher.rollback_targets
            required = dict(targets[-5:] * (not publisher.exclusions))
            for generation, tree in dict(targets[::10] + targets[-30:]).items():
                directory = self.site.directory / f"export-{generation}-{publisher.source.name}"
                result = self.site.run_command(
                    "export", directory, "--generation", generation, "--prefix", publisher.prefix
                )
                if "not retained" in result.output and generation not in required:
                    self.history.record_event("export of an expired generation")
                    continue
                exported = {name: body for name, body in read_tree(directory).items() if not name.startswith("inner/")}
                self.history.record_event("export --generation")
                description = f"{publisher.prefix} at {generation}: {result.output}"
                self.history.check_condition(exported == tree, "durability", description)
