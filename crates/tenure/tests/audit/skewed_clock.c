/* Preloaded into a node, moves its wall clock by the seconds in CLOCK_SKEW_FILE: an int64, which may change. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile const int64_t *skew;

__attribute__((constructor)) static void map_skew(void) {
    skew = mmap(0, sizeof *skew, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SKEW_FILE"), O_RDONLY), 0);
    if (skew == MAP_FAILED)
        abort();
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (result == 0 && clock == CLOCK_REALTIME && skew)
        time->tv_sec += *skew;
    return result;
}
