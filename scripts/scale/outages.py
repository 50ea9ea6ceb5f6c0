"""The `outages` scenario: what clients that never resume see around each fault."""

import json
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import package_managers

ESTABLISHED_SECONDS = 5
JOBS_PER_PROGRAM = 4


@dataclass(frozen=True)
class Request:
    """One HTTP request, or one job of a package manager. Times are Unix times."""

    kind: str
    start: float
    end: float
    error: str | None
    # Seconds until the response head or the close.
    wait: float = 0
    body_start: float | None = None


def write_requests(history: Path, kind: str, output: Path) -> None:
    """Keeps what the report needs of a load generator's history."""
    with output.open("w") as file:
        for entry in map(json.loads, history.read_text().splitlines()):
            start, end = entry["start_time"] / 1e6, entry["end_time"] / 1e6
            is_good = entry["outcome"] in ("complete", "unfinished")
            answer_time = (entry["head_time"] or entry["end_time"]) / 1e6
            # Real clients repeat such a request on a new connection.
            is_stale = entry["request_index"] > 0 and not entry["head_time"]
            error = "closed when reused" if is_stale else entry["error"]
            request = {
                "kind": kind,
                "start": round(start, 3),
                "end": round(end, 3),
                "error": None if is_good else error or entry["outcome"],
                "wait": round(
                    answer_time - (entry["request_time"] or entry["start_time"]) / 1e6,
                    3,
                ),
            }
            if kind == "images" and entry["body_time"]:
                request["body_start"] = entry["body_time"] / 1e6
            print(json.dumps(request, separators=(",", ":")), file=file)


def publish_repeatedly(
    credentials: Path, tree: Path, output: Path, end_time: float
) -> None:
    """Publishes one changed file after another, so that any fault hits a publish."""
    tree.mkdir(exist_ok=True)
    while (start_time := time.time()) < end_time:
        (tree / "time").write_text(str(start_time))
        options = [f"--config={credentials}/admin.toml", "--prefix=/clock", str(tree)]
        result = subprocess.run(
            ["splitkey", "publish", *options],
            check=False,
            capture_output=True,
            text=True,
        )
        error = result.stderr[-300:] if result.returncode else None
        job = {
            "kind": "publish",
            "start": start_time,
            "end": time.time(),
            "error": error,
        }
        with output.open("a") as file:
            print(json.dumps(job), file=file)


def run_jobs(
    address: str, credentials: Path, data: Path, output: Path, duration_seconds: int
) -> None:
    """Publishes the repositories, and then runs package managers against `address` beside publishes."""
    prefix = package_managers.PREFIX
    options = [f"--config={credentials}/admin.toml", f"--prefix=/{prefix}"]
    subprocess.run(["splitkey", "publish", *options, credentials / prefix], check=True)
    results, end_time = output / "jobs.requests", time.time() + duration_seconds
    with ThreadPoolExecutor(max_workers=1 + 2 * JOBS_PER_PROGRAM) as executor:
        jobs = [
            executor.submit(
                publish_repeatedly, credentials, data / "clock", results, end_time
            )
        ]
        jobs += [
            executor.submit(
                package_managers.run_jobs,
                program,
                address,
                credentials / "site.pem",
                data / f"{program}-{index}",
                results,
                end_time,
            )
            for program in package_managers.CONFIGURE_FUNCTIONS
            for index in range(JOBS_PER_PROGRAM)
        ]
        for job in jobs:
            job.result()


def print_errors(requests: list[Request]) -> None:
    for error, count in Counter(
        request.error for request in requests if request.error
    ).most_common(4):
        print(f"    {count} x {' '.join(error.split())}")


def print_event(name: str, start: float, end: float, requests: list[Request]) -> None:
    print(f"== {name}: {end - start:.0f} s from {start:.1f}")
    overlapping = [
        request for request in requests if request.start < end and request.end > start
    ]
    established = [
        request
        for request in overlapping
        if request.body_start and request.body_start + ESTABLISHED_SECONDS <= start
    ]
    lost = [request for request in established if request.error and request.end <= end]
    print(f"established downloads: {len(established)}, lost {len(lost)}")
    print_errors(lost)
    for kind in ("packages", "apt", "dnf", "publish"):
        selected = [request for request in overlapping if request.kind == kind]
        if not selected:
            continue
        times = sorted(
            request.wait if kind == "packages" else request.end - request.start
            for request in selected
        )
        failed = [
            request for request in selected if request.error and request.end <= end
        ]
        print(
            f"{kind}: {len(selected)}, failed {len(failed)}; median {times[len(times) // 2]:.2f} s, "
            f"longest {times[-1]:.2f} s"
            + (
                f", {sum(time > 2 for time in times)} waits over 2 s"
                if kind == "packages"
                else ""
            )
        )
        print_errors(failed)


def print_events(directory: Path, events: list[str]) -> None:
    """Each of `events` is NAME=UNIX_TIME, and lasts until the next one."""
    requests = [
        Request(**json.loads(line))
        for file in directory.rglob("*.requests")
        for line in file.read_text().splitlines()
    ]
    starts = sorted(
        (float(time), name) for name, time in (event.split("=") for event in events)
    )
    ends = [time for time, _ in starts[1:]] + [max(request.end for request in requests)]
    for (start, name), end in zip(starts, ends, strict=True):
        print_event(name, start, end, requests)
