// Makes each fdatasync of a process as slow as a durable write to a network disk.
//
// usage: cc -O2 -shared -fPIC -o slow-syncs.so benchmarks/slow-syncs.c
//        SYNC_DELAY_US=4000 LD_PRELOAD=$PWD/slow-syncs.so benchmarks/ledger-load.sh ...
//   SYNC_DELAY_US     added to each sync; concurrent syncs wait at the same time
//   SYNCS_PER_SECOND  a limit for the whole process, like the IOPS limit of a volume (default: none)
#define _GNU_SOURCE
#include <errno.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define NANOS_PER_SECOND 1000000000

static int64_t delay_nanos, interval_nanos, next_start_nanos;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void read_settings(void) {
    const char *delay = getenv("SYNC_DELAY_US"), *rate = getenv("SYNCS_PER_SECOND");
    delay_nanos = delay ? atoll(delay) * 1000 : 0;
    interval_nanos = rate ? NANOS_PER_SECOND / atoll(rate) : 0;
}

int fdatasync(int descriptor) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    int64_t start_nanos = (int64_t)time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
    pthread_mutex_lock(&mutex);
    if (start_nanos < next_start_nanos) start_nanos = next_start_nanos;
    next_start_nanos = start_nanos + interval_nanos;
    pthread_mutex_unlock(&mutex);

    int64_t end_nanos = start_nanos + delay_nanos;
    time = (struct timespec){end_nanos / NANOS_PER_SECOND, end_nanos % NANOS_PER_SECOND};
    prctl(PR_SET_TIMERSLACK, 1);
    while (clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL) == EINTR) {}
    return (int)syscall(SYS_fdatasync, descriptor);
}
