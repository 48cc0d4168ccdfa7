/* A pass-through FUSE file system with faults.
 * Usage: faulty_file_system BACKING_DIRECTORY CONTROL_FILE MOUNT_POINT
 * CONTROL_FILE holds two 32-bit integers: the mode, and the delay of each fsync in microseconds.
 * Reads of the first block of a backing file with the sticky bit fail until it is written, like those of a bad sector. */
#define FUSE_USE_VERSION 31
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum mode { NORMAL, STALL_WRITES, FAIL_WRITES, POWER_OFF, STALL_ALL };
enum { SECTOR_BYTES = 512 };
struct undo_record { struct undo_record *older; int descriptor; off_t offset; size_t size; char bytes[]; };

static volatile struct { int mode, sync_delay_us; } *control;
static int root_descriptor;
static struct undo_record *newest_undo;
static pthread_mutex_t undo_lock = PTHREAD_MUTEX_INITIALIZER;

static const char *get_relative_path(const char *path) { return path[1] ? path + 1 : "."; }
static int convert_result(long result) { return result < 0 ? -errno : result; }

static void wait_while_stalled(int is_write) {
    while (control->mode >= STALL_ALL || (is_write && control->mode == STALL_WRITES)) usleep(1000);
}

/* Forgets the writes since the last fsync. It reverts revert_percent of their sectors. */
static void drain_undo_records(int revert_percent) {
    while (newest_undo) {
        struct undo_record *record = newest_undo;
        for (size_t start = 0; revert_percent && start + SECTOR_BYTES <= record->size; start += SECTOR_BYTES)
            if (rand() % 100 < revert_percent && pwrite(record->descriptor, record->bytes + start, SECTOR_BYTES, record->offset + start) < 0) abort();
        newest_undo = record->older;
        free(record);
    }
}

static void *watch_power(void *unused) {
    for (;; usleep(2000)) {
        if (control->mode != POWER_OFF) continue;
        pthread_mutex_lock(&undo_lock);
        drain_undo_records((int[]){100, 100, 50, 5}[rand() % 4]);
        pthread_mutex_unlock(&undo_lock);
    }
}

static void *handle_init(struct fuse_conn_info *connection, struct fuse_config *config) {
    pthread_t thread;
    config->direct_io = 1;
    pthread_create(&thread, NULL, watch_power, NULL);
    return NULL;
}

static int handle_getattr(const char *path, struct stat *status, struct fuse_file_info *file) {
    wait_while_stalled(0);
    return convert_result(fstatat(root_descriptor, get_relative_path(path), status, 0));
}

static int handle_statfs(const char *path, struct statvfs *statistics) {
    while (control->mode == STALL_ALL) usleep(1000);
    return convert_result(fstatvfs(root_descriptor, statistics));
}

static int handle_readdir(const char *path, void *buffer, fuse_fill_dir_t fill, off_t offset, struct fuse_file_info *file, enum fuse_readdir_flags flags) {
    DIR *directory = fdopendir(openat(root_descriptor, get_relative_path(path), O_RDONLY));
    if (!directory) return -errno;
    for (struct dirent *entry; (entry = readdir(directory));) fill(buffer, entry->d_name, NULL, 0, 0);
    return closedir(directory);
}

static int handle_create(const char *path, mode_t mode, struct fuse_file_info *file) {
    wait_while_stalled(0);
    int descriptor = openat(root_descriptor, get_relative_path(path), O_RDWR | (file->flags & (O_CREAT | O_TRUNC)), mode);
    file->fh = descriptor;
    return descriptor < 0 ? -errno : 0;
}

static int handle_open(const char *path, struct fuse_file_info *file) { return handle_create(path, 0600, file); }
static int handle_release(const char *path, struct fuse_file_info *file) { return close(file->fh); }
static int handle_mkdir(const char *path, mode_t mode) { return convert_result(mkdirat(root_descriptor, get_relative_path(path), mode)); }
static int handle_unlink(const char *path) { return convert_result(unlinkat(root_descriptor, get_relative_path(path), 0)); }

static int handle_rename(const char *path, const char *new_path, unsigned flags) {
    return convert_result(renameat(root_descriptor, get_relative_path(path), root_descriptor, get_relative_path(new_path)));
}

static int handle_truncate(const char *path, off_t length, struct fuse_file_info *file) {
    return file ? convert_result(ftruncate(file->fh, length)) : -ENOSYS;
}

static int handle_fallocate(const char *path, int mode, off_t offset, off_t length, struct fuse_file_info *file) {
    wait_while_stalled(1);
    return mode ? -EOPNOTSUPP : convert_result(fallocate(file->fh, 0, offset, length));
}

static int is_unreadable(int descriptor) {
    struct stat status;
    return fstat(descriptor, &status) == 0 && status.st_mode & S_ISVTX;
}

static int handle_read(const char *path, char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    wait_while_stalled(0);
    if (is_unreadable(file->fh) && offset == 0) return -EIO;
    return convert_result(pread(file->fh, buffer, size, offset));
}

static int handle_write(const char *path, const char *buffer, size_t size, off_t offset, struct fuse_file_info *file) {
    wait_while_stalled(1);
    if (is_unreadable(file->fh)) fchmod(file->fh, 0600);
    pthread_mutex_lock(&undo_lock);
    int result = -EIO;
    if (control->mode != FAIL_WRITES && control->mode != POWER_OFF) {
        struct undo_record *record = calloc(1, sizeof *record + size);
        *record = (struct undo_record){newest_undo, file->fh, offset, size};
        newest_undo = record;
        if (pread(file->fh, record->bytes, size, offset) >= 0) result = convert_result(pwrite(file->fh, buffer, size, offset));
    }
    pthread_mutex_unlock(&undo_lock);
    return result;
}

static int handle_fsync(const char *path, int is_data_only, struct fuse_file_info *file) {
    if (control->sync_delay_us) usleep(control->sync_delay_us);
    wait_while_stalled(1);
    pthread_mutex_lock(&undo_lock);
    int has_failed = control->mode == FAIL_WRITES || control->mode == POWER_OFF;
    if (!has_failed) drain_undo_records(0);
    pthread_mutex_unlock(&undo_lock);
    return has_failed ? -EIO : 0;
}

int main(int argument_count, char **arguments) {
    static const struct fuse_operations operations = {
        .init = handle_init, .getattr = handle_getattr, .statfs = handle_statfs, .readdir = handle_readdir,
        .create = handle_create, .open = handle_open, .release = handle_release, .mkdir = handle_mkdir,
        .unlink = handle_unlink, .rename = handle_rename, .truncate = handle_truncate, .fallocate = handle_fallocate,
        .read = handle_read, .write = handle_write, .fsync = handle_fsync};
    srand(getpid());
    root_descriptor = open(arguments[1], O_RDONLY);
    control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, open(arguments[2], O_RDONLY), 0);
    char *fuse_arguments[] = {arguments[0], "-f", arguments[3]};
    return fuse_main(3, fuse_arguments, &operations, NULL);
}
