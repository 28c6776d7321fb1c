// What a copy of 16 KiB costs, by how far it moves the bytes within a page. Build: cc -O2 offsets.c
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

int main(void) {
    enum { RECORD = 16384, COPIES = 20000 };
    char *from = aligned_alloc(4096, 1 << 20), *to = aligned_alloc(4096, 1 << 20);
    memset(from, 1, 1 << 20), memset(to, 1, 1 << 20);
    int offsets[] = {0, 5, 21, 37, 2053, 4091};
    for (int k = 0; k < 6; k++) {
        volatile size_t bytes = RECORD;
        clock_t began = clock();
        for (int i = 0; i < COPIES; i++) memcpy(to + i % 12 * 20480 + offsets[k], from + i % 12 * RECORD, bytes);
        printf("%4d: %.2f us for 4 KiB\n", offsets[k], (clock() - began) * 1e6 / CLOCKS_PER_SEC / COPIES / 4);
    }
}
