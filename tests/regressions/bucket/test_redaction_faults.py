"""BKT-5, BKT-6: a redaction that fails neither keeps the taken-down content nor costs a backup the pack's other files."""

import time

import pytest

from regressions.support.bucket import PROMPT_COLLECTION, DeployedBucketCluster, FaultyRequestHandler, S3Server
from regressions.support.case import ARGUMENTS, IS_CONTROL, log_line, require_condition
from regressions.support.cluster import KIB, create_content
from regressions.support.commands import get_history, restore_site, run_checked
from regressions.support.waiting import measure_wait_time, wait_until

TIMEOUT = 120
OTHER_FILES = {f"small/{index}": create_content(index, 4 * KIB) for index in range(10)}
SECRET, REMOVED = create_content("secret", 4 * KIB), create_content("removed", 4 * KIB)
REFUSALS = {"--not-implemented": (501, b"NotImplemented"), "--mismatch": (412, b"PreconditionFailed")}


class ConditionalPutHandler(FaultyRequestHandler):
    """Answers each PUT with `If-Match` with the status and the error code `server.refusal`, unless that is None."""

    def do_PUT(self):
        if "If-Match" in self.headers and (refusal := self.server.refusal):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.send_reply(refusal[0], [], b"<Error><Code>%s</Code></Error>" % refusal[1])
        else:
            self.forward_request()


def publish_pack(cluster, backup_directory, refusal=None):
    """Returns the key of the pack, which the backup names."""
    cluster.proxy.RequestHandlerClass, cluster.proxy.refusal = ConditionalPutHandler, refusal
    cluster.restart_origins()
    cluster.publish_files(OTHER_FILES | {"secret": SECRET, "removed": REMOVED})
    run_checked(cluster, "backup", "--catalog-only", backup_directory)
    [key] = cluster.server.find_keys(SECRET)
    return key


def wait_for_purge(server):
    duration = measure_wait_time(lambda: not server.find_keys(SECRET), TIMEOUT, 0.5)
    log_line(f"the content left the bucket after {duration} s")
    return duration is not None


def list_lost_files(cluster, backup_directory):
    restore_site(cluster, backup_directory)
    cluster.erase_caches()
    require_condition(cluster.fetch_until_answered("/hello.txt", TIMEOUT)[0] == 200, "the site does not serve")
    return [name for name, content in OTHER_FILES.items() if cluster.fetch_until_answered(f"/{name}", 3)[1] != content]


@pytest.mark.bug("L891", "--not-implemented")
@pytest.mark.bug("L891", "--mismatch")
@pytest.mark.bug("L891", "--not-implemented", "--suspended")
def test_store_that_refuses_if_match_is_redacted(tmp_path):
    """The pack was deleted after over a minute, and while collection was suspended the content stayed."""
    with S3Server() as server, DeployedBucketCluster(server, 3) as cluster:
        publish_pack(cluster, tmp_path / "backup", None if IS_CONTROL else REFUSALS[ARGUMENTS[0]])
        if "--suspended" in ARGUMENTS:
            restore_site(cluster, tmp_path / "backup")
        run_checked(cluster, "takedown", "/secret")
        assert wait_for_purge(server), cluster.run_command("store status").output
        assert list_lost_files(cluster, tmp_path / "backup") == []


@pytest.mark.bug("L892")
@pytest.mark.bug("L892", "--suspended")
def test_pack_with_a_corrupt_unneeded_member_is_redacted(tmp_path):
    """One wrong bit in a removed file had the pack deleted, and while collection was suspended the content stayed."""
    settings = [*PROMPT_COLLECTION, "store.deletion_delay=72h"]
    with S3Server() as server, DeployedBucketCluster(server, 1, origin_settings=settings) as cluster:
        key = publish_pack(cluster, tmp_path / "backup")
        if "--suspended" in ARGUMENTS:
            restore_site(cluster, tmp_path / "backup")
        run_checked(cluster, "remove", "/removed")
        cluster.publish_files({"later": b"later"})
        require_condition(
            wait_until(lambda: len(get_history(cluster)["generations"]) == 1, TIMEOUT), "none has expired"
        )
        if not IS_CONTROL:
            server.write_object(key, server.read_object(key).replace(REMOVED, REMOVED[:-1] + bytes([REMOVED[-1] ^ 1])))
        run_checked(cluster, "takedown", "/secret")
        assert wait_for_purge(server), cluster.run_command("store status").output
        assert list_lost_files(cluster, tmp_path / "backup") == []


class DelayingHandler(FaultyRequestHandler):
    """Ignores `If-Match`. The first such PUT loses its connection, and stays in `server.delayed_puts`."""

    def do_PUT(self):
        if "If-Match" not in self.headers:
            self.forward_request()
            return
        put = self.path.split("/", 2)[2], self.rfile.read(int(self.headers["Content-Length"]))
        if self.server.delayed_puts:
            self.server.store.write_object(*put)
            self.send_reply(200, [("ETag", '"0"')], b"")
        else:
            self.server.delayed_puts.append(put)
            self.close_connection = True


@pytest.mark.bug("X895")
def test_delayed_redaction_does_not_undo_a_later_one():
    """A store that ignores `If-Match` applied the first redaction's request after the second, and nothing noticed."""
    settings = ["publishing.audit_interval=20s"]
    with S3Server() as server, DeployedBucketCluster(server, 1, origin_settings=settings) as cluster:
        proxy = cluster.proxy
        proxy.RequestHandlerClass, proxy.store, proxy.delayed_puts = DelayingHandler, server, []
        cluster.restart_origins()
        cluster.publish_files(OTHER_FILES | {"secret": SECRET, "removed": REMOVED})
        run_checked(cluster, "takedown", "/removed")
        require_condition(wait_until(lambda: not server.find_keys(REMOVED), TIMEOUT, 0.5), "the content stays")
        run_checked(cluster, "takedown", "/secret")
        require_condition(wait_for_purge(server), "the content stays")
        # The origin must have read the second redaction back.
        time.sleep(2)
        if not IS_CONTROL:
            server.write_object(*proxy.delayed_puts[0])
        assert wait_until(lambda: not server.find_keys(SECRET), 60, 0.5)


class MissingRouteHandler(FaultyRequestHandler):
    """A gateway that answers every GET with 404 for 3 s, from the second read of `server.pack_key`, which the redaction sends."""

    def do_GET(self):
        proxy = self.server
        if self.path.endswith(proxy.pack_key) and "Range" not in self.headers:
            proxy.read_times.append(time.monotonic())
        if len(proxy.read_times) > 1 and time.monotonic() < proxy.read_times[1] + 3 and not IS_CONTROL:
            self.send_reply(404, [], b"404 page not found")
        else:
            self.forward_request()


@pytest.mark.bug("X898")
def test_brief_404_does_not_end_a_redaction():
    """The pack counted as deleted, so the content stayed for `store.deletion_delay`, and `status` did not report that."""
    with S3Server() as server, DeployedBucketCluster(server, 1, origin_settings=["store.scrub_rate=0"]) as cluster:
        cluster.publish_files(OTHER_FILES | {"secret": SECRET})
        proxy, [key] = cluster.proxy, server.find_keys(SECRET)
        proxy.RequestHandlerClass, proxy.pack_key, proxy.read_times = MissingRouteHandler, key, []
        cluster.restart_origins()
        run_checked(cluster, "takedown", "/secret")
        assert wait_until(lambda: not server.find_keys(SECRET), 60, 0.5), cluster.run_command("store status").output
        require_condition(len(proxy.read_times) > 1, "the pack was not read twice")


class UnconditionalDelayingHandler(FaultyRequestHandler):
    """Honours `If-Match`, but has a brief fault: the first redaction gets 503, and the PUT after it stays in `server.delayed_puts`."""

    def do_PUT(self):
        proxy, key = self.server, self.path.split("/", 2)[2]
        if key != proxy.pack_key or proxy.delayed_puts:
            self.forward_request()
            return
        content = self.rfile.read(int(self.headers["Content-Length"]))
        if "If-Match" in self.headers:
            self.send_reply(503, [], b"<Error><Code>SlowDown</Code></Error>")
        else:
            proxy.delayed_puts.append((key, content))
            self.close_connection = True


@pytest.mark.bug("X963")
@pytest.mark.bug("X965", "--restart", xfail=True)
def test_delayed_redaction_does_not_undo_a_deletion():
    """The takedown of the pack's last file deleted it, and a delayed PUT without `If-Match` brought that file back for good."""
    settings = ["publishing.audit_interval=10s"]
    with S3Server() as server, DeployedBucketCluster(server, 1, origin_settings=settings) as cluster:
        cluster.publish_files({"secret": SECRET, "removed": REMOVED})
        proxy, [key] = cluster.proxy, server.find_keys(SECRET)
        proxy.RequestHandlerClass, proxy.pack_key, proxy.delayed_puts = UnconditionalDelayingHandler, key, []
        cluster.restart_origins()
        # The sweep of failed uploads must have passed the pack's epoch.
        cluster.wait_for_rounds(4)
        run_checked(cluster, "takedown", "/removed")
        require_condition(wait_until(lambda: not server.find_keys(REMOVED), TIMEOUT, 0.5), "the content stays")
        run_checked(cluster, "takedown", "/secret")
        require_condition(wait_for_purge(server), "the content stays")
        if "--restart" in ARGUMENTS:
            cluster.restart_origins()
        if not IS_CONTROL:
            server.write_object(*proxy.delayed_puts[0])
        assert wait_until(lambda: not server.find_keys(SECRET), 45, 0.5)
