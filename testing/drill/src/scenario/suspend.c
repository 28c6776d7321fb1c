// Takes the nanoseconds in the file $ASLEEP off CLOCK_MONOTONIC, as a suspend does.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static volatile long long *asleep;

int clock_gettime(clockid_t id, struct timespec *time) {
    if (!asleep) asleep = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("ASLEEP"), O_RDONLY), 0);
    long long slept;
    int result;
    do {
        slept = *asleep;
        result = syscall(SYS_clock_gettime, id, time);
    } while (slept != *asleep);
    if (id == CLOCK_MONOTONIC) {
        long long nanos = time->tv_sec * 1000000000LL + time->tv_nsec - slept;
        time->tv_sec = nanos / 1000000000, time->tv_nsec = nanos % 1000000000;
    }
    return result;
}
