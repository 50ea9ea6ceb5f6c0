"""P5, ADM-2: the origin sends under 5% of the bytes delivered, and only `no_quorum` replaces a 304.

Trigger: `wget --mirror` checks a complete and current copy of 40 files of 8 MiB, which were published within an hour of
their modification and which the edge does not have. The uplink cap is 500 Mbit/s, or the first argument.
Expected: 304s and exit 0, as with release 0.3.0. Got: each file gets 200, which wget abandons after the head. The edge still
fills the files, and the later requests get 503 because of that fill.

--recent publishes the files directly after their modification.
--override has the site's settings give wget its 304s.
--control dates the files a day before their publish.
"""

import os
import shutil
import time

import pytest

from regressions.support.case import ARGUMENTS, IS_CONTROL, require_condition
from regressions.support.cluster import MIB, Cluster, create_content, write_files
from regressions.support.commands import apply_settings
from regressions.support.programs import run_text_program

AGE_SECONDS = 86_400 if IS_CONTROL else 0 if "--recent" in ARGUMENTS else 600


@pytest.mark.bug("H78")
@pytest.mark.bug("H78", "--recent", xfail=True, strict=False)
@pytest.mark.bug("H78", "--recent", "--override")
def test_current_wget_mirror_causes_fill():
    MEGABITS_PER_SECOND = next(filter(str.isdigit, ARGUMENTS), "500")

    with Cluster(origin_settings=[f"admission.uplink_megabits_per_second={MEGABITS_PER_SECOND}"]) as cluster:
        source, output_directory = cluster.directory / "source", cluster.directory / "output"
        for index in range(40):
            write_files(source, {f"nightly/{index}.tar": create_content(index, 8 * MIB)})
            os.utime(source / f"nightly/{index}.tar", (time.time() - AGE_SECONDS,) * 2)
        require_condition(cluster.run_command("publish", source).returncode == 0, "publish failed")
        if "--override" in ARGUMENTS:
            apply_settings(cluster, '[[location]]\nprefix = "/"\nclient = [{ compares_size = false }]\n')
        shutil.move(source, output_directory)
        options = ["--mirror", "--no-parent", "--no-host-directories", "--no-proxy", "-P", output_directory]
        url = f"https://localhost:{cluster.edges[0]['port']}/nightly/"
        result = run_text_program("wget", *options, "--ca-certificate", cluster.ca_certificate, url)
        time.sleep(3)
        sent_size = cluster.sum_metrics(cluster.origins[0], "origin_sent_bytes_total")
    assert result.returncode == 0 and sent_size < 16 * MIB, (
        f"wget exited {result.returncode}, saved {result.stdout.count(' saved [')} files and got "
        f"{result.stdout.count('ERROR 503')} refusals; the origin sent {sent_size / MIB:.2f} MiB"
    )
