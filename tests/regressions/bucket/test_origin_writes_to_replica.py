"""BKT-1, BKT-3: an origin that names a replica of the site's bucket writes there, and the publish is confirmed.

The manual advises replicating the bucket, and says that an origin that names another bucket writes nothing. The only check
is that the marker object exists, and a replica has it too. The confirmed file is then not in the site's bucket, and is
lost with the replica or when the configuration is corrected. In the control, the other location is empty.
"""

import pytest

from regressions.support.bucket import BucketCluster, S3Server
from regressions.support.bucket_faults import find_marker_key
from regressions.support.case import IS_CONTROL, log_line
from regressions.support.cluster import MIB, create_content


@pytest.mark.bug("L604")
def test_origin_writes_to_replica():
    content = create_content("package", MIB)
    with S3Server() as server, BucketCluster(server) as cluster:
        for key in [] if IS_CONTROL else [find_marker_key(server), *server.list_objects()]:
            server.write_object(key.replace("site/", "replica/", 1), server.read_object(key))
        origin = cluster.origins[0]
        cluster.edit_config(origin, "mirror/site", "mirror/replica")
        cluster.restart_origins()
        publish = cluster.start_publish(
            {"package": content}, "--timeout", "2s", config=cluster.create_admin_config([origin])
        )
        log_line(publish.communicate()[0], cluster.run_command("store status").output)
        cluster.edit_config(origin, "mirror/replica", "mirror/site")
        cluster.restart_origins()
        status = cluster.fetch_until_answered("/package", 5)[0]
        assert status == (404 if publish.returncode else 200)
