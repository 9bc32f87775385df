// Fails the first FAILURE_COUNT reads of the records of a log segment with EIO.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int descriptor, void *buffer, size_t length, off64_t offset) {
    static _Atomic int failure_count;
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (offset >= 8192 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".log") &&
        failure_count++ < FAILURE_COUNT) {
        fputs("injected EIO\n", stderr);
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, descriptor, buffer, length, offset);
}
