// Shows the disk image `image` of the working directory, and delays each read from it by the
// milliseconds in the file `delay` there. A read ends early if that delay is lowered.
#define FUSE_USE_VERSION 31
#include <errno.h>
#include <fcntl.h>
#include <fuse3/fuse.h>
#include <stdio.h>
#include <unistd.h>

#define POLL_INTERVAL_MS 5

static int directory, image;

static int read_delay_ms(void) {
    char text[16] = {0};
    int delay_ms = 0, file = openat(directory, "delay", O_RDONLY);
    if (read(file, text, sizeof text - 1) > 0) sscanf(text, "%d", &delay_ms);
    close(file);
    return delay_ms;
}

static int get_attributes(const char *path, struct stat *status, struct fuse_file_info *file) {
    return fstat(image, status) ? -errno : 0;
}

static int open_image(const char *path, struct fuse_file_info *file) {
    file->direct_io = 1;
    return 0;
}

static int read_image(const char *path, char *buffer, size_t length, off_t offset, struct fuse_file_info *file) {
    for (int elapsed_ms = 0; elapsed_ms < read_delay_ms(); elapsed_ms += POLL_INTERVAL_MS)
        usleep(POLL_INTERVAL_MS * 1000);
    ssize_t result = pread(image, buffer, length, offset);
    return result < 0 ? -errno : result;
}

static int write_image(const char *path, const char *buffer, size_t length, off_t offset, struct fuse_file_info *file) {
    ssize_t result = pwrite(image, buffer, length, offset);
    return result < 0 ? -errno : result;
}

int main(int argument_count, char **arguments) {
    static const struct fuse_operations operations = {
        .getattr = get_attributes, .open = open_image, .read = read_image, .write = write_image};
    directory = open(".", O_RDONLY);
    image = open("image", O_RDWR);
    return fuse_main(argument_count, arguments, &operations, NULL);
}
