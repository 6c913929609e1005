// A machine with a wall clock of its own, by LD_PRELOAD. The folder MACHINE has two files:
//   boot-id   stands for the kernel's
//   offset    8 bytes: the milliseconds by which the wall clock is ahead. It may be changed in place.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_open)(const char *, int, int);
static volatile int64_t *offset;
static char boot_id[999];
__attribute__((constructor)) static void start(void) {
    char p[999];
    real_time = dlsym(RTLD_NEXT, "clock_gettime"); real_open = dlsym(RTLD_NEXT, "open64");
    sprintf(boot_id, "%s/boot-id", getenv("MACHINE")); sprintf(p, "%s/offset", getenv("MACHINE"));
    offset = mmap(0, 8, PROT_READ, MAP_SHARED, real_open(p, O_RDONLY, 0), 0);
}
int clock_gettime(clockid_t clock, struct timespec *t) {
    if (!real_time) start();
    int result = real_time(clock, t);
    if (clock == CLOCK_REALTIME) {
        int64_t ns = t->tv_sec * 1000000000LL + t->tv_nsec + *offset * 1000000;
        t->tv_sec = ns / 1000000000; t->tv_nsec = ns % 1000000000;
    }
    return result;
}
int gettimeofday(struct timeval *time, void *zone) {
    struct timespec t;
    int result = clock_gettime(CLOCK_REALTIME, &t);
    time->tv_sec = t.tv_sec; time->tv_usec = t.tv_nsec / 1000;
    return result;
}
int open64(const char *path, int flags, ...) {
    __builtin_va_list v; __builtin_va_start(v, flags);
    if (!real_open) start();
    return real_open(strcmp(path, "/proc/sys/kernel/random/boot_id") ? path : boot_id, flags, __builtin_va_arg(v, int));
}
