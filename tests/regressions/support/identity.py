"""Steps and observations for the tests of the cluster's identity, which all publish `/package`."""

import collections
import json
import re
import shutil
from pathlib import Path

from regressions.support.case import require_condition
from regressions.support.cluster import write_files
from regressions.support.commands import run_checked
from regressions.support.waiting import wait_until

TIMEOUT = 60


def count_responses(cluster, edge=None, count=30):
    """Counts by body, and refusals as None."""
    responses = (cluster.fetch_path("/package", edge) for _ in range(count))
    return collections.Counter(body if status not in (0, 503) else None for status, body, _ in responses)


def wait_for_content(cluster, expected, edge=None):
    """Waits until every request gets `expected`. No request may get other content before that."""

    def has_only_expected_content():
        responses = count_responses(cluster, edge)
        assert set(responses) <= {expected, None}, f"expected {expected}, got {dict(responses)}"
        return set(responses) == {expected}

    assert wait_until(has_only_expected_content, TIMEOUT), f"requests for {expected} are still refused"


def publish_package(cluster, content, config=None):
    write_files(cluster.directory / "source", {"package": content})
    run_checked(cluster, "publish", cluster.directory / "source", "--checksum", config=config)


def back_up_old_package(cluster):
    """Leaves the site with a newer package than the backup, whose directory it returns."""
    publish_package(cluster, b"old")
    run_checked(cluster, "backup", cluster.directory / "backup")
    publish_package(cluster, b"new")
    return cluster.directory / "backup"


def isolate_origins(cluster, origins):
    """Stops and empties `origins`, and makes their configurations list only each other. Returns an admin.toml for them."""
    for origin in origins:
        cluster.kill_node(origin)
        cluster.erase_disk(origin)
        for other in cluster.origins:
            if other not in origins:
                cluster.delete_origin_entry(origin["config"], other["name"])
    return cluster.create_admin_config(origins)


def use_separate_credential(config):
    """Gives the admin.toml `config` a copy of its certificate, which has no record of the site. Returns `config`."""
    text = config.read_text()
    certificate = re.search(r'^certificate = "(.*)"', text, re.MULTILINE)[1]
    shutil.copy(config.parent / certificate, config.with_suffix(".pem"))
    config.write_text(text.replace(f'"{certificate}"', f'"{config.with_suffix(".pem")}"'))
    return config


def start_nodes(cluster, nodes):
    for node in nodes:
        cluster.start_node(node)
    for node in nodes:
        cluster.wait_until_ready(node)


def restart_edge(cluster, edge, erases_disk=False):
    cluster.kill_node(edge)
    if erases_disk:
        cluster.erase_disk(edge)
    cluster.start_node(edge)


def wait_for_log(node, text):
    assert wait_until(lambda: text in Path(node["log"]).read_text(), TIMEOUT), f"{node['name']} never logged {text!r}"


def wait_for_record(edge):
    path = Path(edge["data_directory"], "cluster-1")
    require_condition(wait_until(path.exists, TIMEOUT), f"{path} was not written")


def wait_for_mismatch(cluster, config=None):
    """Returns the problem that `status` reports for the first node that refuses the cluster."""

    def find_problem():
        problems = json.loads(cluster.run_command("status", "--json", config=config).stdout)["problems"]
        return next((problem for problem in problems if problem["kind"] == "cluster_refused"), None)

    problem = wait_until(find_problem, TIMEOUT, 0.3)
    assert problem, cluster.run_command("status", config=config).output
    return problem
