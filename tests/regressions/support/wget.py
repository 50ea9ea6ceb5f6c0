"""The scenario in which `wget -N` dates a truncated file like the published one."""

import os
import re
import time
from email.utils import parsedate_to_datetime

from regressions.support.case import require_condition
from regressions.support.cluster import MIB
from regressions.support.programs import run_program


def cut_wget_at_last_modified(cluster, proxy, command, content, delay_seconds=0):
    """Dates /image by a rollback, and has `proxy` cut `command` `delay_seconds` after the second of Last-Modified.

    `command` ends with the URL, and runs in the cluster's directory. Returns the path of the truncated file.
    """
    path = cluster.directory / "image"
    for _ in range(5):
        path.unlink(missing_ok=True)
        output = cluster.publish_files({"image": content, "counter": os.urandom(8)}).output
        generation = re.search(r"generation (\d+)", output, re.IGNORECASE)[1]
        cluster.publish_files({"image": b"faulty"})
        result = cluster.run_command("rollback", generation)
        require_condition(result.returncode == 0, result.output)
        options = ["-sI", "-o", "/dev/null", "-w", "%header{last-modified}", "--cacert", cluster.ca_certificate]
        last_modified = parsedate_to_datetime(run_program("curl", *options, command[-1]).output).timestamp()
        time.sleep(max(0, last_modified + delay_seconds + 0.05 - time.time()))
        proxy.schedule_cuts(MIB)
        require_condition(run_program(*command, cwd=cluster.directory).returncode == 4, "the first run was not cut")
        if delay_seconds or int(path.stat().st_mtime) == last_modified:
            return path
    require_condition(False, "no cut fell into the second of Last-Modified")
