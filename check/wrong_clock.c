// When it is preloaded, this library shifts a process's time of day. The shift is the number of seconds in the file
// that CHECK_CLOCK names, and is read again at each call.
// libfaketime does more, and breaks Python's sleep when it is told to leave the monotonic clock alone.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*true_clock)(clockid_t, struct timespec *);
static const volatile int64_t *error_s;

__attribute__((constructor)) static void open_clock(void) {
    true_clock = dlsym(RTLD_NEXT, "clock_gettime");
    int file = open(getenv("CHECK_CLOCK"), O_RDONLY);
    error_s = mmap(NULL, sizeof *error_s, PROT_READ, MAP_SHARED, file, 0);
    if (error_s == MAP_FAILED) abort();
    close(file);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!true_clock) open_clock(); // Another library's constructor came before ours.
    int status = true_clock(clock, now);
    if (!status && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *error_s;
    return status;
}
