"""OPS-9: the packaged alert rules have no critical alert for a site that is completely down.

Prometheus scrapes every node and evaluates packaging/alerts.yml, without the `for` delays.
All origins are killed, or with --edges all edges. Expected: a critical alert, as when two origins of three are down.
Got: only warnings, the same severity as for one edge that does not answer.
--control kills two origins of three.
"""

import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import Cluster, find_free_port
from regressions.support.http_client import fetch_responses
from regressions.support.waiting import wait_until

RULES_PATH = Path(__file__).resolve().parents[3] / "packaging/alerts.yml"


def start_prometheus(cluster):
    """Returns a function that lists the active alerts as (name, severity)."""
    program = os.environ["PROMETHEUS"]
    rules_path, config_path, port = (
        cluster.directory / "alerts.yml",
        cluster.directory / "prometheus.yml",
        find_free_port(),
    )
    rules_path.write_text(re.sub(r"(?m)^ +for: .*\n", "", RULES_PATH.read_text()))
    targets = [node["metrics_address"] for node in cluster.origins + cluster.edges]
    # Without a quorum, an origin takes 1.5 s to answer a scrape.
    config = {
        "global": {"scrape_interval": "3s", "evaluation_interval": "1s"},
        "rule_files": [str(rules_path)],
        "scrape_configs": [{"job_name": "splitkey", "static_configs": [{"targets": targets}]}],
    }
    config_path.write_text(json.dumps(config))
    command = [program, f"--config.file={config_path}", f"--storage.tsdb.path={cluster.directory}/tsdb"]
    command.append(f"--web.listen-address=127.0.0.1:{port}")
    cluster.children.append(subprocess.Popen(command, stderr=subprocess.DEVNULL))
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def list_alerts():
        alerts = json.load(opener.open(f"http://127.0.0.1:{port}/api/v1/alerts"))["data"]["alerts"]
        return sorted({(alert["labels"]["alertname"], alert["labels"]["severity"]) for alert in alerts})

    time.sleep(12)
    return list_alerts


@pytest.mark.bug("B638")
@pytest.mark.bug("B638", "--edges")
def test_outage_raises_no_critical_alert():
    with Cluster(origin_count=3, edge_count=2) as cluster:
        list_alerts = start_prometheus(cluster)

        def has_critical_alert():
            return any(severity == "critical" for _, severity in list_alerts())

        require_condition(not has_critical_alert(), f"alerts of a healthy site: {list_alerts()}")
        nodes = cluster.origins[:2] if IS_CONTROL else cluster.edges if "--edges" in ARGUMENTS else cluster.origins
        for node in nodes:
            cluster.kill_node(node)
        time.sleep(3)
        require_condition(fetch_responses(cluster, ["/hello.txt"], timeout=5)[0][0] != 200, "the site still serves")
        is_reported, alerts = wait_until(has_critical_alert, 25, interval=0.5), list_alerts()
        log_line(alerts)
    assert is_reported, f"no client can download, and the alerts are {alerts}"
