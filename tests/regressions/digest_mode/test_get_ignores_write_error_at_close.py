"""DIG-2, DIG-3: `splitkey get` exits 0 and replaces a good file with a truncated one if the write error arrives at close.

NFS, CIFS and FUSE file systems buffer writes, and report ENOSPC or EDQUOT from close(2) or fsync(2). `get` checks neither.
Trigger: the output is on a FUSE file system that behaves so, with 1 MiB of quota for a 4 MiB file.
Expected: exit 1 with the earlier file intact; curl (exit 23) and cp (exit 1) show that the error is reported.
Got: exit 0, and the earlier file is replaced by the first 1 MiB.

`--control` has enough quota. Needs root, /dev/fuse, a C compiler and libfuse3-dev.
"""

import subprocess
import time

import pytest

from regressions.support.case import IS_CONTROL, require_condition
from regressions.support.cluster import BINARY, MIB, create_content
from regressions.support.programs import run_program

FILE_SYSTEM_SOURCE = r"""
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <unistd.h>
static int root, deferred_errors[1024];
static int to_result(long value) { return value < 0 ? -errno : value; }
static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
    return to_result(fstatat(root, path[1] ? path + 1 : ".", status, 0));
}
static int create_file(const char *path, mode_t mode, struct fuse_file_info *file) {
    int descriptor = openat(root, path + 1, file->flags, mode);
    if (descriptor < 0) return -errno;
    return deferred_errors[file->fh = descriptor] = 0;
}
static int open_file(const char *path, struct fuse_file_info *file) { return create_file(path, 0, file); }
static int read_file(const char *path, char *data, size_t size, off_t offset, struct fuse_file_info *file) {
    return to_result(pread(file->fh, data, size, offset));
}
static int write_file(const char *path, const char *data, size_t size, off_t offset, struct fuse_file_info *file) {
    if (offset + size <= QUOTA) return to_result(pwrite(file->fh, data, size, offset));
    deferred_errors[file->fh] = -EDQUOT;
    return size;
}
static int flush_file(const char *path, struct fuse_file_info *file) { return deferred_errors[file->fh]; }
static int sync_file(const char *path, int is_data_only, struct fuse_file_info *file) { return deferred_errors[file->fh]; }
static int release_file(const char *path, struct fuse_file_info *file) { return to_result(close(file->fh)); }
static int rename_file(const char *from, const char *to, unsigned flags) { return to_result(renameat(root, from + 1, root, to + 1)); }
static int remove_file(const char *path) { return to_result(unlinkat(root, path + 1, 0)); }
int main(int argc, char **argv) {
    struct fuse_operations operations = {.getattr = get_attributes, .create = create_file, .open = open_file, .read = read_file, .write = write_file,
        .flush = flush_file, .fsync = sync_file, .release = release_file, .rename = rename_file, .unlink = remove_file};
    root = open(".", O_DIRECTORY);
    return fuse_main(argc, argv, &operations, NULL);
}
"""


@pytest.mark.bug("W3")
def test_get_ignores_write_error_at_close(cluster):
    content, earlier_content = create_content(1, 4 * MIB), b"the earlier, complete version\n"
    cluster.publish_files({"image.iso": content})
    backing, mount, source, program = (
        cluster.directory / name for name in ("backing", "mount", "quota_fs.c", "quota_fs")
    )
    backing.mkdir(), mount.mkdir(), source.write_text(FILE_SYSTEM_SOURCE)
    result = run_program(
        "cc",
        "-D_FILE_OFFSET_BITS=64",
        f"-DQUOTA={(64 if IS_CONTROL else 1) * MIB}",
        source,
        "-lfuse3",
        "-o",
        program,
    )
    require_condition(result.returncode == 0, result.output)
    (backing / "image.iso").write_bytes(earlier_content)
    (cluster.directory / "local.iso").write_bytes(content)
    file_system = subprocess.Popen([program, "-f", "-s", mount], cwd=backing)
    try:
        for _ in range(100):
            time.sleep(0 if mount.is_mount() else 0.05)
        require_condition(mount.is_mount(), "the FUSE file system did not mount")
        edge = cluster.edges[0]
        url = f"https://localhost:{edge['port']}/image.iso"
        print(
            "curl: exit",
            run_program("curl", "-sS", "--cacert", cluster.ca_certificate, "-o", mount / "curl.iso", url).returncode,
        )
        print("cp: exit", run_program("cp", cluster.directory / "local.iso", mount / "cp.iso").returncode)
        result = run_program(
            BINARY,
            "get",
            url,
            "--output",
            mount / "image.iso",
            "--cacert",
            cluster.ca_certificate,
            "--edge",
            edge["https_address"],
        )
    finally:
        file_system.terminate()
        file_system.wait()
    saved = (backing / "image.iso").read_bytes()
    assert saved == (content if result.returncode == 0 or IS_CONTROL else earlier_content), (
        f"get exited {result.returncode}; image.iso has {len(saved)} bytes (published: {len(content)}, earlier file: {len(earlier_content)})"
    )
