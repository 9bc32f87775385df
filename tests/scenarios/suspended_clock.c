// An LD_PRELOAD library that makes CLOCK_MONOTONIC lag behind CLOCK_BOOTTIME, as a suspend does.
// The first byte of the file CLOCK_LAG_FILE is the lag in seconds. Change it only while the process is stopped.
#define _GNU_SOURCE
#include <assert.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>

static const volatile unsigned char *lag_seconds;
static typeof(clock_gettime) *libc_clock_gettime;
static long (*libc_syscall)(long, ...);

__attribute__((constructor)) static void initialize_library(void) {
    int descriptor = open(getenv("CLOCK_LAG_FILE"), O_RDONLY | O_CLOEXEC);
    lag_seconds = mmap(NULL, 1, PROT_READ, MAP_SHARED, descriptor, 0);
    assert(lag_seconds != MAP_FAILED);
    libc_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    libc_syscall = dlsym(RTLD_NEXT, "syscall");
}

int clock_gettime(clockid_t clock_id, struct timespec *now) {
    if (clock_id != CLOCK_MONOTONIC) return libc_clock_gettime(clock_id, now);
    // A thread that was stopped between the two reads repeats them, so that the clock never decreases.
    unsigned char applied_lag;
    do {
        applied_lag = *lag_seconds;
        if (libc_clock_gettime(clock_id, now) != 0) return -1;
        now->tv_sec -= applied_lag;
    } while (applied_lag != *lag_seconds);
    return 0;
}

// Rust's timed waits pass a deadline on CLOCK_MONOTONIC to the kernel, whose clock has no lag.
long syscall(long number, long address, long operation, long value, struct timespec *deadline, long address2, long mask) {
    if (number != SYS_futex || (int)operation != FUTEX_WAIT_BITSET_PRIVATE || deadline == NULL)
        return libc_syscall(number, address, operation, value, deadline, address2, mask);
    struct timespec kernel_deadline = {deadline->tv_sec + *lag_seconds, deadline->tv_nsec};
    return libc_syscall(number, address, operation, value, &kernel_deadline, address2, mask);
}
