/* Preloaded into one node process. Adds an offset to CLOCK_REALTIME, and leaves the other clocks unchanged. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

/* The layout of the file that NILVARA_CLOCK_FILE names. */
static struct {
    _Atomic int64_t requested_seconds;
    _Atomic int64_t applied_seconds;
} *offsets;
static int (*read_real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void map_offsets(void) {
    read_real_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int descriptor = open(getenv("NILVARA_CLOCK_FILE"), O_RDWR);
    offsets = mmap(NULL, sizeof *offsets, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (offsets == MAP_FAILED) abort();
}

int clock_gettime(clockid_t clock_id, struct timespec *result) {
    int status = read_real_clock(clock_id, result);
    if (status == 0 && clock_id == CLOCK_REALTIME) {
        int64_t seconds = offsets->requested_seconds;
        result->tv_sec += seconds;
        offsets->applied_seconds = seconds;
    }
    return status;
}
