"""Faults, a hostile edge and overload, beside the workload with every feature."""

import collections
import contextlib
import itertools
import random
import re
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from promises.history import History
from promises.site import COMMAND_DEADLINE_SECONDS, Node, Site
from promises.workload import Workload
from regressions.support.case import log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import BINARY, KIB, MIB, create_content, find_free_port
from regressions.support.http_client import PipelinedDownload, fetch_when_available
from regressions.support.waiting import wait_until

UPLINK_MEGABITS_PER_SECOND = 200
# Thinning and collection happen within a run. A rollback reaches back five generations.
ORIGIN_SETTINGS = ["publishing.audit_interval=2s", "publishing.minimum_retention=20s"]
ORIGIN_SETTINGS += [
    "publishing.max_generations=24",
    f"admission.uplink_megabits_per_second={UPLINK_MEGABITS_PER_SECOND}",
]
CORPUS_ARGUMENTS = ["--packages=300", "--package-size=1MB", "--indexes=4", "--images=1", "--image-size=8MiB"]
TAMPERING_KIND_COUNT = 8
CLOCK_OFFSETS = [-40 * 86400, -7200, -30, 30, 7200, 40 * 86400]
BUCKET_FAULTS = [{"*": "reset"}, {"*": "throttle"}, {"GET": "corrupt"}, {"PUT": "lose-reply"}, {"*": "hold"}]


class Injector:
    """Each fault is a generator that yields while the fault lasts. The last edge is hostile throughout."""

    def __init__(self, site: Site, history: History, seed: int, has_bucket: bool) -> None:
        self.site, self.history, self.random = site, history, random.Random(seed)
        self.honest_edges = site.edges[:-1]
        self.clock = AdjustableClock(site, site.origins[:1])
        self.faults: list[Callable[[], Iterator[None]]] = [
            lambda: self.kill_nodes([self.random.choice(site.origins)]),
            lambda: self.kill_nodes([site.find_leader() or site.origins[0]]),
            lambda: self.kill_nodes([self.random.choice(self.honest_edges)], erases_disks=True),
            lambda: self.kill_nodes([self.random.choice(site.origins)], erases_disks=True),
            lambda: self.kill_nodes(site.origins),
            lambda: self.pause_node(self.random.choice(site.origins)),
            lambda: self.pause_node(self.random.choice(self.honest_edges)),
            *[self.break_bucket] * (3 * has_bucket),
        ]

    def kill_nodes(self, nodes: list[Node], erases_disks: bool = False) -> Iterator[None]:
        site = self.site
        for node in nodes:
            site.kill_node(node)
            if erases_disks:
                shutil.rmtree(node["data_directory"])
        log_line("killed", *(node["name"] for node in nodes), "and erased the disk" * erases_disks)
        yield
        for node in nodes:
            site.start_node(node, environment=self.clock.environment if node is site.origins[0] else None)
        for node in nodes:
            site.wait_until_ready(node, COMMAND_DEADLINE_SECONDS)

    def pause_node(self, node: Node) -> Iterator[None]:
        self.site.signal_node(node, signal.SIGSTOP)
        log_line("paused", node["name"])
        yield
        self.site.signal_node(node, signal.SIGCONT)

    def break_bucket(self) -> Iterator[None]:
        self.site.proxy.faults = self.random.choice(BUCKET_FAULTS)
        log_line("bucket:", self.site.proxy.faults)
        yield
        self.site.proxy.faults = {}

    def inject_faults(self, count: int) -> None:
        """Half of them begin with a step of origin-0's clock."""
        orders = (self.random.sample(self.faults, len(self.faults)) for _ in itertools.count())
        for fault in itertools.islice(itertools.chain.from_iterable(orders), count):
            # A disk may be lost only after every origin was ready, which one with a clock far behind cannot become.
            for origin in self.site.origins:
                self.site.wait_until_ready(origin, COMMAND_DEADLINE_SECONDS)
            offset = self.random.choice(CLOCK_OFFSETS) * (self.random.random() < 0.5)
            self.clock.set_offset(offset)
            log_line("clock offset", offset)
            time.sleep(self.random.uniform(1, 3))
            with contextlib.contextmanager(fault)():
                time.sleep(self.random.uniform(0.5, 5))
                self.clock.set_offset(0)
            self.history.record_event("fault")


def start_hostile_edge(site: Site) -> subprocess.Popen:
    """It tampers with what it sends to clients and peers."""
    edge, substitute = site.edges[-1], site.directory / "substitute"
    substitute.write_bytes(create_content("substitute", 3 * MIB))
    site.publish_files({"substitute": substitute.read_bytes()})
    site.kill_node(edge)
    shutil.rmtree(edge["data_directory"])
    command = [BINARY.with_name("splitkey-faulty-edge"), edge["config"], f"127.0.0.1:{find_free_port()}", substitute]
    with (site.output_directory / "hostile-edge.log").open("w") as log:
        site.children.append(subprocess.Popen(command, stdout=log, stderr=log, cwd=Path(edge["config"]).parent))
    return site.children[-1]


def stop_hostile_edge(site: Site, history: History, process: subprocess.Popen) -> None:
    def count_tamperings() -> collections.Counter[str]:
        counts: collections.Counter[str] = collections.Counter()
        for count, kind in re.findall(
            r"^(\d+) (\w+)", (site.output_directory / "hostile-edge.log").read_text(), re.MULTILINE
        ):
            counts[kind] += int(count)
        return +counts

    wait_until(lambda: len(count_tamperings()) == TAMPERING_KIND_COUNT, 180, 1)
    assert process.poll() is None, "the hostile edge has exited"
    process.kill()
    process.wait()
    counts = count_tamperings()
    assert len(counts) == TAMPERING_KIND_COUNT, f"the hostile edge applied only {counts}"
    history.counts["records or blobs that the hostile edge tampered with"] = counts.total()
    # A malicious edge can keep content that is taken down.
    shutil.rmtree(site.edges[-1]["data_directory"])
    site.start_nodes(site.edges[-1:])


def check_takeover(site: Site, history: History) -> None:
    """Responses on kept-alive connections, each with a pipelined request behind it, outlive their origin."""
    content = create_content("takeover", 48 * MIB)
    site.publish_files({"takeover": content})
    downloads = [PipelinedDownload(site, "/takeover", content) for _ in range(3)]
    for download in downloads:
        download.finish_request()
    time.sleep(4)
    for origin in site.origins:
        site.kill_node(origin)
        time.sleep(2)
        site.start_nodes([origin])
        time.sleep(2)
    for outcome in map(PipelinedDownload.finish_download, downloads):
        history.record_event("takeover download")
        history.check_condition(outcome == "ok", "takeover", f"a pipelined download ended with {outcome}")


def sum_sent_bytes(site: Site, origins: list[Node]) -> float:
    return sum(site.sum_metrics(origin, "^splitkey_origin_sent_bytes_total") for origin in origins)


def check_overload(site: Site, history: History) -> None:
    """All edges but one die, and that loses its cache, while clients ask for far more than the origins may send."""
    load, corpus = BINARY.with_name("splitkey-load"), site.directory / "corpus"
    subprocess.run([load, "corpus", corpus, *CORPUS_ARGUMENTS], check=True, capture_output=True)
    site.run_checked("publish", corpus, "--timeout=2m")
    for edge in site.edges:
        site.kill_node(edge)
        shutil.rmtree(edge["data_directory"])
    site.start_nodes(site.edges[:1])
    count_refusals = lambda: sum(site.sum_metrics(origin, "origin_refusals_total") for origin in site.origins)
    initial_refusal_count = count_refusals()
    command = [load, "run", site.edges[0]["https_address"], "--cacert", site.ca_certificate, *CORPUS_ARGUMENTS]
    command += ["--rate=600", "--max-in-flight=1500", "--zipf=0", "--mix=package=1", "--duration=12s", "--drain=20s"]
    command += ["--modes=sha1=1,sha256=1,tls13=2", "--retries=0", "--threads=2"]
    with (site.output_directory / "overload.txt").open("w") as log:
        process = subprocess.Popen(command, stdout=log, stderr=log)

    def sample_origin(origin: Node) -> None:
        while process.poll() is None:
            start_time, initial_bytes = time.monotonic(), sum_sent_bytes(site, [origin])
            time.sleep(0.9)
            sent_bytes = sum_sent_bytes(site, [origin]) - initial_bytes
            limit = UPLINK_MEGABITS_PER_SECOND * 125_000 * -((start_time - time.monotonic()) // 1)
            history.record_event("uplink sample", origin=origin["name"], sent_bytes=sent_bytes, limit=limit)
            history.check_condition(sent_bytes <= limit, "offload", f"{origin['name']} sent {sent_bytes} of {limit}")

    threads = [threading.Thread(target=sample_origin, args=[origin]) for origin in site.origins]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    report = (site.output_directory / "overload.txt").read_text()
    # It reports a low completion only if every response was correct.
    history.check_condition(process.returncode == 0 or "Error: completion is under" in report, "integrity", report)
    history.counts["refusals under overload"] = int(count_refusals() - initial_refusal_count)
    assert history.counts["refusals under overload"] > 0, "the load caused no refusal"
    site.start_nodes(site.edges[1:])


def check_offload(site: Site, history: History) -> None:
    content = create_content("offload", 4 * MIB + 300 * KIB)
    initial_bytes = sum_sent_bytes(site, site.origins)
    site.publish_files({"offload": content})
    for index in range(100):
        status, _, body = fetch_when_available(site, "/offload", edge=site.edges[index % len(site.edges)])
        history.check_condition((status, body) == (200, content), "recovery", f"/offload got {status}")
    share = (sum_sent_bytes(site, site.origins) - initial_bytes) / (100 * len(content))
    log_line(f"origin share {share:.2%}")
    history.check_condition(share < 0.05, "offload", f"the origins sent {share:.2%}")


def restore_own_backup(site: Site, has_bucket: bool) -> None:
    """Afterwards every date is an hour ahead, so the site withholds those of paths that change often."""
    site.run_checked("backup", site.directory / "backup", *["--catalog-only"] * has_bucket)
    site.restore_backup(site.directory / "backup")
    if has_bucket:
        site.run_checked("store resume-collection")


def check_under_faults(site: Site, history: History, seed: int, has_bucket: bool, fault_count: int) -> None:
    injector, hostile_edge = Injector(site, history, seed, has_bucket), start_hostile_edge(site)
    with Workload(site, history, seed, expects_faults=True) as workload:
        workload.enable_new_features()
        injector.inject_faults(fault_count)
        stop_hostile_edge(site, history, hostile_edge)
        check_takeover(site, history)
        check_overload(site, history)
    workload.check_takedowns()
    check_offload(site, history)
    site.erase_caches()
    workload.check_generations()
