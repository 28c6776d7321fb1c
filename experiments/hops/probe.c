// The disk's share of a lone write, with nothing else: cc -O2 -pthread probe.c && ./a.out DIR
// Each round starts N durable writes at once (log, memo, log, memo) and waits for all. The ways take turns.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum way { INLINE, SLEEPERS, SPINNERS, SPIN_WRITE, SPIN_BOTH, BATCH, BATCH_ONE_FLUSH };
static const char *names[] = {"inline", "sleepers", "spinners", "spin-write", "spin-both", "batch", "batch-1-flush"};
static struct trial { enum way way; int n, bytes, cold, count; double took[2000]; } *trial;
static int warm[4], cold[4];
static long at[4], cold_at[4];
static char *data;
static struct { _Alignas(64) atomic_int go; } turn[4];
static atomic_int left, spinners;
enum { WARM = 64 << 20 };

static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1e6 + t.tv_nsec / 1e3; }
static int by_value(const void *a, const void *b) { return *(double *)a < *(double *)b ? -1 : 1; }

static struct iocb next(int i, int flags) {
    int bytes = i % 2 && trial->bytes > 4096 ? 8192 : trial->bytes, is_cold = trial->cold && i % 2 == 0;
    long offset = is_cold ? (cold_at[i] += bytes) - bytes : (at[i] += bytes) % (WARM / 2);
    return (struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = is_cold ? cold[i] : warm[i],
                         .aio_buf = (long)data, .aio_nbytes = bytes, .aio_offset = offset, .aio_rw_flags = flags};
}

static void blocking(int i) {
    struct iocb c = next(i, 0);
    if (pwritev2(c.aio_fildes, &(struct iovec){data, c.aio_nbytes}, 1, c.aio_offset, RWF_DSYNC) < 0) abort();
}

static void polled(aio_context_t aio, int first, int n, int flags) {
    struct iocb c[4], *p[4];
    struct io_event e[4];
    for (int i = 0; i < n; i++) c[i] = next(first + i, flags), p[i] = c + i;
    if (syscall(SYS_io_submit, aio, n, p) != n) abort();
    while (n -= syscall(SYS_io_getevents, aio, 0, 4, e, &(struct timespec){0})) sched_yield();
    if (!flags) fdatasync(c[0].aio_fildes);
}

static void *work(void *index) {
    int i = (long)index;
    aio_context_t aio = 0;
    syscall(SYS_io_setup, 4, &aio);
    for (;;) {
        while (!atomic_exchange(&turn[i].go, 0))
            i < spinners ? sched_yield() : syscall(SYS_futex, &turn[i].go, FUTEX_WAIT_PRIVATE, 0, 0);
        trial->way < SPIN_WRITE ? blocking(i) : polled(aio, i, 1, trial->way == SPIN_BOTH ? RWF_DSYNC : 0);
        left--;
    }
}

int main(int argc, char **argv) {
    if (argc != 2 || chdir(argv[1])) return 2;
    memset(data = aligned_alloc(4096, 1 << 20), 7, 1 << 20);
    for (long i = 0; i < 4; i++) {
        char name[2][9] = {"wXXXXXX", "cXXXXXX"};
        warm[i] = mkostemp(name[0], O_DIRECT), cold[i] = mkostemp(name[1], O_DIRECT);
        unlink(name[0]), unlink(name[1]);
        for (int done = 0; done < WARM; done += 1 << 20) if (write(warm[i], data, 1 << 20) < 0) abort();
        if (i % 2 == 0) fallocate(cold[i], 0, 0, 1 << 30);
        fsync(warm[i]), fsync(cold[i]);
        pthread_create(&(pthread_t){0}, 0, work, (void *)i);
    }
    static struct trial trials[64];
    int count = 0;
    for (int bytes = 4096; bytes <= 1 << 20; bytes *= 4)
        for (int cold = 0; cold < 2; cold++) trials[count++] = (struct trial){INLINE, 1, bytes, cold};
    for (int n = 1; n <= 4; n *= 2)
        for (int way = SLEEPERS; way <= BATCH_ONE_FLUSH; way++) trials[count++] = (struct trial){way, n, 12288};
    trials[count++] = (struct trial){SPINNERS, 4, 4096};
    trials[count++] = (struct trial){SPINNERS, 4, 12288, 1};
    aio_context_t aio = 0;
    syscall(SYS_io_setup, 4, &aio);
    for (int round = 0; round < 10; round++)
        for (trial = trials; trial < trials + count; trial++) {
            spinners = trial->way >= SPINNERS && trial->way <= SPIN_BOTH ? trial->n : 0;
            for (int r = 0; r < (trial->bytes > 65536 ? 20 : 100); r++) {
                for (double until = now() + 80; now() < until;) sched_yield();
                double start = now();
                if (trial->way == INLINE) blocking(0);
                else if (trial->way >= BATCH) polled(aio, 0, trial->n, trial->way == BATCH ? RWF_DSYNC : 0);
                else {
                    left = trial->n;
                    for (int i = 0; i < trial->n; i++) turn[i].go = 1, syscall(SYS_futex, &turn[i].go, FUTEX_WAKE_PRIVATE, 1);
                    while (left) sched_yield();
                }
                trial->took[trial->count++] = now() - start;
            }
        }
    for (trial = trials; trial < trials + count; trial++) {
        qsort(trial->took, trial->count, sizeof(double), by_value);
        printf("%s %dx%dK%s %.0f; ", names[trial->way], trial->n, trial->bytes >> 10, trial->cold ? " cold" : "", trial->took[trial->count / 2]);
    }
    puts("");
}
