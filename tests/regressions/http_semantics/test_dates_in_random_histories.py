"""PUB-16, HTTP-2: a date never validates other content, in bursts of publishes, symlink moves and rollbacks."""

import email.utils
import os
import random
import shutil

import pytest

from regressions.support.case import log_line
from regressions.support.clocks import AdjustableClock
from regressions.support.cluster import Cluster
from regressions.support.commands import get_generation, run_checked
from regressions.support.http_client import open_connection

STEP_COUNT = 120
DIRECTORIES = ["a", "b", "a/c"]
LINKS = ["link", "a/link", "b/link"]
FILES = [f"{directory}/{name}" for directory in DIRECTORIES for name in ("f", "index.html")]
URLS = [f"/site/{base}/{name}" for base in DIRECTORIES + LINKS for name in ("", "f", "c/f", "link", "link/f")]


def mutate_source(source, generator):
    """Few contents and modification times, so that both repeat in other combinations."""
    path = source / generator.choice(FILES + LINKS)
    path.parent.mkdir(parents=True, exist_ok=True)
    path.unlink(missing_ok=True)
    if generator.random() < 0.15:
        if path.parent != source and generator.random() < 0.3:
            shutil.rmtree(path.parent)
    elif generator.random() < (0.8 if path.name == "link" else 0.15):
        path.symlink_to(os.path.relpath(source / generator.choice(DIRECTORIES + FILES + LINKS), path.parent))
    else:
        path.write_bytes(b"version " + b"x" * generator.randrange(3))
        if modification_time := generator.choice([None, 10**9, 10**9 + 1, 2**32]):
            os.utime(path, (modification_time, modification_time))


def send_request(connection, url, headers=None):
    connection.request("GET", url, headers=headers or {})
    response = connection.getresponse()
    return response.status, response.getheader("Last-Modified"), response.read()


def check_url(connection, url, bodies_by_date):
    """Returns whether the response has content but no date."""
    status, date, body = send_request(connection, url)
    if status != 200:
        return False
    other_dates = sorted((own for own in bodies_by_date if bodies_by_date[own] != body), key=email.utils.parsedate)
    for other_date in other_dates[-2:]:
        assert not date or email.utils.parsedate(date) > email.utils.parsedate(other_date), url
        assert send_request(connection, url, {"If-Modified-Since": other_date})[0] == 200, (url, other_date)
        assert send_request(connection, url, {"If-Range": other_date, "Range": "bytes=1-"})[0] != 206, (url, other_date)
    if date:
        bodies_by_date[date] = body
    return not date


@pytest.mark.parametrize(("seed", "lead_seconds"), [(0, 0), (1, 3599)])
def test_date_never_validates_other_content(seed, lead_seconds):
    """With a lead of an hour, the origin withholds the latest date and reuses it."""
    generator, histories, undated_count = random.Random(seed), {url: {} for url in URLS}, 0
    with Cluster() as cluster:
        source, clock = cluster.directory / "source", AdjustableClock(cluster, cluster.origins)
        source.mkdir()
        (source / "kept").write_bytes(b"kept")
        environment, cluster.environment = cluster.environment, clock.environment
        clock.set_offset(lead_seconds)
        run_checked(cluster, "publish", source, "--prefix", "/site")
        cluster.environment = environment
        clock.set_offset(0)
        first_generation = get_generation(cluster)
        for _ in range(STEP_COUNT):
            if generator.random() < 0.25:
                target = generator.randint(first_generation, get_generation(cluster))
                run_checked(cluster, "rollback", target, "--prefix", "/")
            else:
                for _ in range(generator.randint(1, 3)):
                    mutate_source(source, generator)
                run_checked(cluster, "publish", source, "--prefix", "/site", "--delete", "--max-delete", 100)
            connection = open_connection(cluster, 30)
            undated_count += sum(check_url(connection, url, histories[url]) for url in URLS)
            connection.close()
    log_line(f"{sum(map(len, histories.values()))} dates, and {undated_count} responses without one")
