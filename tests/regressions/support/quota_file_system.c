// A FUSE file system over the working directory. It reports writes beyond QUOTA only from close(2) and fsync(2).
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
