// Preloaded into a node, this delays or fails its calls to the disk. DISK_FAULTS_FILE holds a native
// int32_t for each variant of `DiskFault` in disk.rs. Direct system calls, such as syncfs, pass.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <unistd.h>

#define POLL_INTERVAL_MS 5

static const volatile struct {
    int32_t sync_delay_ms, sync_errno, unlink_delay_ms, page_read_delay_ms, page_read_errno, blob_read_delay_ms;
} *faults;

__attribute__((constructor)) static void map_faults(void) {
    faults = mmap(NULL, sizeof *faults, PROT_READ, MAP_SHARED,
                  open(getenv("DISK_FAULTS_FILE"), O_RDONLY | O_CLOEXEC), 0);
    if (faults == MAP_FAILED) abort();
}

// Returns early if the fault ends.
static void delay_call(const volatile int32_t *delay_ms) {
    for (int32_t elapsed_ms = 0; elapsed_ms < *delay_ms; elapsed_ms += POLL_INTERVAL_MS)
        usleep(POLL_INTERVAL_MS * 1000);
}

static int run_sync(const char *name, int descriptor) {
    delay_call(&faults->sync_delay_ms);
    int error = faults->sync_errno;
    if (!error) return ((int (*)(int))dlsym(RTLD_NEXT, name))(descriptor);
    errno = error;
    return -1;
}

int fsync(int descriptor) { return run_sync("fsync", descriptor); }

int fdatasync(int descriptor) { return run_sync("fdatasync", descriptor); }

int unlink(const char *path) {
    // The constructor of another library may run first.
    if (faults) delay_call(&faults->unlink_delay_ms);
    return unlinkat(AT_FDCWD, path, 0);
}

static int has_in_path(int descriptor, const char *part) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, part);
}

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static ssize_t (*next)(int, void *, size_t, off64_t);
    if (!next) next = dlsym(RTLD_NEXT, "pread64");
    if (faults && (faults->page_read_delay_ms || faults->page_read_errno) && has_in_path(descriptor, "/pages.sqlite")) {
        delay_call(&faults->page_read_delay_ms);
        int error = faults->page_read_errno;
        if (error) return errno = error, -1;
    }
    if (faults && faults->blob_read_delay_ms && has_in_path(descriptor, "/blobs/")) delay_call(&faults->blob_read_delay_ms);
    return next(descriptor, buffer, length, offset);
}

// An edge reads its cache with this call.
ssize_t preadv2(int descriptor, const struct iovec *buffers, int count, off_t offset, int flags) {
    static ssize_t (*next)(int, const struct iovec *, int, off_t, int);
    if (!next) next = dlsym(RTLD_NEXT, "preadv2");
    if (faults && faults->blob_read_delay_ms && has_in_path(descriptor, "/cache/")) {
        if (flags & RWF_NOWAIT) return errno = EAGAIN, -1;
        delay_call(&faults->blob_read_delay_ms);
    }
    return next(descriptor, buffers, count, offset, flags);
}

// An origin's probe of its disk starts with this call, and then reads with a direct system call.
DIR *opendir(const char *path) {
    if (faults && strstr(path, "/blobs/")) delay_call(&faults->blob_read_delay_ms);
    return ((DIR *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}
