"""Publishers that commit change lists to one archive without a pause."""

import threading

from regressions.support.cluster import write_files


class PublishLoad:
    """Each of `publisher_count` threads repeatedly replaces a file of its own below `prefix`."""

    def __init__(self, cluster, prefix, publisher_count):
        self.cluster, self.prefix, self.results = cluster, prefix, []
        self.stop_event = threading.Event()
        self.threads = [
            threading.Thread(target=self.publish_repeatedly, args=(f"file-{index}",))
            for index in range(publisher_count)
        ]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def publish_repeatedly(self, name):
        directory, list_path = (self.cluster.directory / f"{kind}-{name}" for kind in ("source", "list"))
        list_path.write_text(name)
        while not self.stop_event.is_set():
            write_files(directory, {name: b"%d" % len(self.results)})
            result = self.cluster.run_command("publish", directory, "--prefix", self.prefix, "--files-from", list_path)
            self.results.append(result)

    def count_commits(self):
        return sum(result.returncode == 0 for result in self.results)
