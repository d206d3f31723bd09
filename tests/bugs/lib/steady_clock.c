// Preloaded, it makes a process's steady clock race or jump. STEADY_FILE has a turn, and for each of two turns a moment,
// the clock's reading then, and its rate since.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <linux/futex.h>
#include <stdarg.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
static volatile struct { long turn; struct { double at, shown, rate; } of[2]; } *clock_file;
static int (*true_time)(clockid_t, struct timespec *), (*true_wait)(int, struct epoll_event *, int, int);
static long (*true_call)(long, ...);
__attribute__((constructor)) static void begin(void) {
    true_time = dlsym(RTLD_NEXT, "clock_gettime"), true_call = dlsym(RTLD_NEXT, "syscall"), true_wait = dlsym(RTLD_NEXT, "epoll_wait");
    clock_file = mmap(0, 56, PROT_READ, MAP_SHARED, open(getenv("STEADY_FILE"), O_RDONLY | O_CLOEXEC), 0);
}
static double seconds(const struct timespec *it) { return it->tv_sec + it->tv_nsec / 1e9; }
static struct timespec spec(double it) { return (struct timespec){(long)it, (long)((it - (long)it) * 1e9)}; }
static double real(void) { struct timespec it; true_time(CLOCK_MONOTONIC, &it); return seconds(&it); }
static double rate(void) { return clock_file->of[clock_file->turn].rate; }
static double shown(void) { long n = clock_file->turn; return clock_file->of[n].shown + (real() - clock_file->of[n].at) * clock_file->of[n].rate; }
int clock_gettime(clockid_t id, struct timespec *out) {
    if (!clock_file) begin();
    if (id != CLOCK_MONOTONIC) return true_time(id, out);
    static __thread double last;
    double time = shown();
    *out = spec(last = time > last ? time : last);
    return 0;
}
int epoll_wait(int file, struct epoll_event *events, int most, int ms) { return true_wait(file, events, most, ms > 0 ? (int)(ms / rate() + 0.999) : ms); }
long syscall(long number, ...) {
    if (!clock_file) begin();
    long a[6];
    va_list list;
    va_start(list, number);
    for (int i = 0; i < 6; i++) a[i] = va_arg(list, long);
    struct timespec limit;
    int how = a[1] & FUTEX_CMD_MASK;
    if (number == SYS_futex && (how == FUTEX_WAIT || how == FUTEX_WAIT_BITSET) && a[3] && !(a[1] & FUTEX_CLOCK_REALTIME)) {
        double left = (seconds((void *)a[3]) - (how == FUTEX_WAIT ? 0 : shown())) / rate();
        limit = spec((left > 0 ? left : 0) + (how == FUTEX_WAIT ? 0 : real())), a[3] = (long)&limit;
    }
    return true_call(number, a[0], a[1], a[2], a[3], a[4], a[5]);
}
