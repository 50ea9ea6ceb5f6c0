"""Runs one round of jobs on the client's machine, and checks what each run downloaded."""

import contextlib
import hashlib
import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from .jobs import JOBS, PROXY_ADDRESS, Client
from .plan import NGINX_PORTS, Fleet, Plan, run_checked
from .servers import Machine, fetch_all_metrics, wait_until, wait_until_ready
from .topology import EDGE_HOST_NAME, EDGE_MACHINES, ORIGIN_HOST_NAME, get_site

# Restarted edges rejoin the membership within this time.
SETTLE_SECONDS = 8
JOB_TIMEOUT_SECONDS = 500
PACKAGE_SUFFIXES = {".deb", ".iso", ".rpm", ".tar", ".whl"}


def list_files(directory: Path) -> list[Path]:
    return [path for path in directory.rglob("*") if path.suffix in PACKAGE_SUFFIXES]


def compute_hashes(files: list[Path]) -> list[bytes]:
    def compute_hash(path: Path) -> bytes:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").digest()

    return sorted(map(compute_hash, files))


def get_site_url(plan: Plan, system: str) -> str:
    if system in plan.binaries:
        return f"https://{EDGE_HOST_NAME}:{plan.get_fleet(system).edges[0].https_port}"
    host_name = ORIGIN_HOST_NAME if system == "nginx-alone" else EDGE_HOST_NAME
    return f"https://{host_name}:{NGINX_PORTS[system]}"


def fetch_byte_counts(plan: Plan, system: str) -> dict[str, float]:
    """Returns the bytes that origins have sent, and that edges have filled, in all."""
    if system not in plan.binaries:
        return {}
    fleet = plan.get_fleet(system)
    all_metrics = fetch_all_metrics(fleet.origins + fleet.edges)
    return {
        key: sum(
            value
            for metrics in all_metrics
            for name, value in metrics.items()
            if name.startswith(prefixes)
        )
        for key, prefixes in [
            ("origin_bytes", ("origin_sent_bytes_total",)),
            ("fill_bytes", ("edge_fill_received_bytes", "origin_pushed_bytes")),
        ]
    }


@contextlib.contextmanager
def run_proxy(splitkey: Path, ca_certificate: Path, site_url: str) -> Iterator[str]:
    host, port = PROXY_ADDRESS.split(":")

    def is_listening() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) == 0

    command = [str(splitkey), "proxy", f"--cacert={ca_certificate}"]
    command += [f"--listen={PROXY_ADDRESS}", site_url]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL) as proxy:
        try:
            wait_until("the proxy listens", is_listening)
            yield f"http://{PROXY_ADDRESS}"
        finally:
            proxy.kill()


def time_job(machine: Machine, job_name: str, system: str) -> float:
    """Returns the wall time of the job's last command, in seconds."""
    plan, job = machine.plan, JOBS[job_name]
    splitkey = Path(plan.binaries.get(system) or next(iter(plan.binaries.values())))
    with contextlib.ExitStack() as stack:
        directory = Path(
            stack.enter_context(tempfile.TemporaryDirectory(dir=machine.data_directory))
        )
        url = get_site_url(plan, system)
        if job.uses_proxy and system in plan.binaries:
            url = stack.enter_context(run_proxy(splitkey, plan.site_certificate, url))
        client = Client(
            f"{url}/{job_name}",
            job.list_packages(Path(plan.package_directory)),
            plan.site_certificate,
            splitkey,
            directory,
        )
        client.downloads.mkdir()
        environment = {
            key: os.environ[key]
            for key in ["PATH", "LD_LIBRARY_PATH", "PYTHONPATH"]
            if key in os.environ
        } | {
            "HOME": str(directory),
            "APT_CONFIG": str(directory / "apt.conf"),
            "SSL_CERT_FILE": str(plan.site_certificate),
        }
        for command in job.configure_client(client):
            start_time = time.monotonic()
            run_checked(
                command, cwd=directory, env=environment, timeout=JOB_TIMEOUT_SECONDS
            )
            seconds = time.monotonic() - start_time
        expected_hashes = compute_hashes(list_files(machine.repositories / job_name))
        if compute_hashes(list_files(client.downloads)) != expected_hashes:
            raise SystemExit(f"{job_name} on {system}: the downloaded files differ")
        return seconds


def warm_remote_edge(machine: Machine, job_name: str, fleet: Fleet) -> None:
    """Downloads the job's files through an edge in eu."""
    edge = next(edge for edge in fleet.edges if get_site(edge.machine) == "eu")
    command = ["curl", "--fail", "--fail-early", "--no-progress-meter", "--parallel"]
    command += ["--parallel-max", "16", "--noproxy", "*"]
    command += ["--cacert", str(machine.plan.site_certificate)]
    command += ["--connect-to", f"::{edge.address}:{edge.https_port}"]
    for path in list_files(machine.repositories / job_name):
        command += [
            "-o",
            os.devnull,
            f"https://{EDGE_HOST_NAME}/{job_name}/{path.name}",
        ]
    run_checked(command, timeout=JOB_TIMEOUT_SECONDS)


def run_round(machine: Machine, round_index: int) -> None:
    """Appends to `results.jsonl`. The process must have a private mount namespace."""
    plan = machine.plan
    hosts = machine.data_directory / "hosts"
    hosts.write_text(
        f"127.0.0.1 localhost\n{plan.addresses[EDGE_MACHINES[0]]} {EDGE_HOST_NAME}\n"
        f"{plan.addresses[plan.layout.nginx_origin_machine]} {ORIGIN_HOST_NAME}\n"
    )
    run_checked(["mount", "--bind", str(hosts), "/etc/hosts"])
    # curl and pacman would otherwise spend tens of milliseconds on the system's trust store.
    trust_store = "/etc/ssl/certs/ca-certificates.crt"
    run_checked(["mount", "--bind", str(plan.site_certificate), trust_store])
    time.sleep(SETTLE_SECONDS)
    for fleet in plan.fleets:
        wait_until_ready(fleet.edges)

    systems = [*plan.binaries, *plan.nginx_systems][:: -1 if round_index % 2 else 1]
    for job_name in plan.job_names:
        job = JOBS[job_name]
        if job.is_cached_remotely:
            for fleet in plan.fleets:
                warm_remote_edge(machine, job_name, fleet)
        for state in ["cold"] + job.warm_run_count * ["warm"]:
            for system in systems:
                if state == "cold" and system == "nginx-alone":
                    continue
                counts_before = fetch_byte_counts(plan, system)
                seconds = time_job(machine, job_name, system)
                files = list_files(machine.repositories / job_name)
                result = {
                    "layout": plan.layout_name,
                    "job": job_name,
                    "state": state,
                    "system": system,
                    "seconds": seconds,
                    "bytes": sum(map(os.path.getsize, files)),
                    "file_count": len(files),
                    "megabits_per_second": plan.megabits_per_second,
                } | {
                    key: count - counts_before[key]
                    for key, count in fetch_byte_counts(plan, system).items()
                }
                if state == "cold" and result.get("fill_bytes") == 0:
                    raise SystemExit(
                        f"{job_name} on {system}: the edges were not empty. "
                        "Start each round on all machines at once."
                    )
                print(
                    f"round {round_index}: {job_name}, {state}, {system}: {seconds:.3f} s"
                )
                with (machine.output_directory / "results.jsonl").open("a") as results:
                    print(json.dumps(result), file=results)
