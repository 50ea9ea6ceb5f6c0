"""PUB-21: `export` exits 0 with a truncated file if the write error arrives at close.

NFS, CIFS and FUSE file systems buffer writes, and report ENOSPC or EDQUOT from close(2) or fsync(2). `export` checks neither.
Trigger: the output is on a FUSE file system that behaves so, with 1 MiB of quota for a 4 MiB file.
Expected: a nonzero exit code, as from cp. Got: exit 0, "exported 2 files", and under 1 MiB of image.iso, with the right date.

--control has enough quota. Needs root, /dev/fuse, a C compiler and libfuse3-dev.
"""

import subprocess

import pytest

from regressions.support.case import IS_CONTROL, log_line, require_condition
from regressions.support.cluster import MIB, create_content
from regressions.support.commands import run_logged
from regressions.support.programs import run_program
from regressions.support.waiting import wait_until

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
static int read_directory(const char *path, void *buffer, fuse_fill_dir_t fill, off_t offset, struct fuse_file_info *file, enum fuse_readdir_flags flags) { return 0; }
static int set_times(const char *path, const struct timespec times[2], struct fuse_file_info *file) { return to_result(utimensat(root, path + 1, times, 0)); }
static int rename_file(const char *from, const char *to, unsigned flags) { return to_result(renameat(root, from + 1, root, to + 1)); }
static int remove_file(const char *path) { return to_result(unlinkat(root, path + 1, 0)); }
int main(int argc, char **argv) {
    struct fuse_operations operations = {.getattr = get_attributes, .create = create_file, .open = open_file, .read = read_file, .write = write_file,
        .flush = flush_file, .fsync = sync_file, .release = release_file, .rename = rename_file, .unlink = remove_file,
        .readdir = read_directory, .utimens = set_times};
    root = open(".", O_DIRECTORY);
    return fuse_main(argc, argv, &operations, NULL);
}
"""


@pytest.mark.bug("W3")
def test_export_ignores_write_error_at_close(cluster):
    content = create_content(1, 4 * MIB)
    cluster.publish_files({"image.iso": content})
    backing_directory, mount_point, program = (cluster.directory / name for name in ("backing", "mount", "quota_fs"))
    backing_directory.mkdir(), mount_point.mkdir()
    subprocess.run(
        [
            "cc",
            "-D_FILE_OFFSET_BITS=64",
            f"-DQUOTA={(64 if IS_CONTROL else 1) * MIB}",
            "-x",
            "c",
            "-",
            "-lfuse3",
            "-o",
            program,
        ],
        input=FILE_SYSTEM_SOURCE,
        text=True,
        check=True,
    )
    (cluster.directory / "local.iso").write_bytes(content)
    file_system = subprocess.Popen([program, "-f", "-s", mount_point], cwd=backing_directory)
    try:
        require_condition(wait_until(mount_point.is_mount, 5), "the FUSE file system did not mount")
        log_line("cp: exit", run_program("cp", cluster.directory / "local.iso", mount_point / "cp.iso").returncode)
        result = run_logged(cluster, "export", mount_point)
    finally:
        file_system.terminate()
        file_system.wait()
    exported_path = backing_directory / "image.iso"
    exported = exported_path.read_bytes() if exported_path.exists() else b""
    assert exported == content or (result.returncode != 0 and not IS_CONTROL), (
        f"export exited {result.returncode}; image.iso has {len(exported)} of {len(content)} bytes"
    )
