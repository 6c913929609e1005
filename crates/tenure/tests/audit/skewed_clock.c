/* Preloaded into a node, moves its clocks by the int64s in CLOCK_SKEW_FILE, which may change: seconds to add to
   the wall clock, seconds for which every clock has stood still, and, if there is a third, further nanoseconds of that. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <signal.h>
#include <stddef.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#ifdef __x86_64__
#define RESULT(context) (context)->uc_mcontext.gregs[REG_RAX]
#define SECOND_ARGUMENT(context) (context)->uc_mcontext.gregs[REG_RSI]
#else
#define RESULT(context) (context)->uc_mcontext.regs[0]
#define SECOND_ARGUMENT(context) (context)->uc_mcontext.regs[1]
#endif

static volatile const struct { int64_t wall, stood_still, stood_still_ns; } *skew;

int clock_gettime(clockid_t clock, struct timespec *time) {
    int64_t stood_still_ns;
    /* A reading from before a pause must not lose that pause too. */
    do {
        stood_still_ns = skew ? skew->stood_still_ns : 0;
        if (syscall(SYS_clock_gettime, clock == CLOCK_BOOTTIME ? CLOCK_MONOTONIC : clock, time))
            return -1;
    } while (skew && stood_still_ns != skew->stood_still_ns);
    if (skew) {
        int64_t ns = time->tv_sec * 1000000000 + time->tv_nsec - stood_still_ns;
        time->tv_sec = ns / 1000000000 + (clock == CLOCK_REALTIME ? skew->wall : 0) - skew->stood_still;
        time->tv_nsec = ns % 1000000000;
    }
    return 0;
}

/* A node reads its boot-time clock without libc. With the vDSO hidden that takes a system call, which is trapped. */
unsigned long getauxval(unsigned long type) {
    unsigned long (*real)(unsigned long) = dlsym(RTLD_NEXT, "getauxval");
    return type == AT_SYSINFO_EHDR && getenv("CLOCKS_MAY_STOP") ? 0 : real(type);
}

static void answer_trap(int signal, siginfo_t *information, void *opaque) {
    ucontext_t *context = opaque;
    RESULT(context) = clock_gettime(CLOCK_BOOTTIME, (struct timespec *)SECOND_ARGUMENT(context));
}

static int trap_boot_time(void) {
    struct sock_filter steps[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, nr)),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clock_gettime, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args[0])),
        BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, CLOCK_BOOTTIME, 0, 1),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
        BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
    };
    struct sock_fprog filter = {sizeof steps / sizeof *steps, steps};
    struct sigaction action = {.sa_sigaction = answer_trap, .sa_flags = SA_SIGINFO};
    return sigaction(SIGSYS, &action, 0) || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) ||
           prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter);
}

__attribute__((constructor)) static void start(void) {
    skew = mmap(0, sizeof *skew, PROT_READ, MAP_SHARED, open(getenv("CLOCK_SKEW_FILE"), O_RDONLY), 0);
    if (skew == MAP_FAILED || (getenv("CLOCKS_MAY_STOP") && trap_boot_time()))
        abort();
}
