// The least that ten heartbeats a second can cost: two processes, TCP on loopback, and nothing else.
// See journal/cheap-nodes.md. Run it with: cc -O2 floor.c && ./a.out
#include <arpa/inet.h>
#include <poll.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), near = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (void *)&address, length) || listen(listener, 1) ||
        getsockname(listener, (void *)&address, &length) || connect(near, (void *)&address, length))
        return 1;
    int far = accept(listener, NULL, NULL), calls = fork();
    char beat[99] = {0};
    clock_t start = clock();
    for (int round = 0; round < 100; round++) {
        if (calls && (poll(NULL, 0, 100) || write(near, beat, sizeof beat) < 0)) return 1;
        if (read(calls ? near : far, beat, sizeof beat) <= 0) return 1;
        if (!calls && write(far, beat, sizeof beat) < 0) return 1;
    }
    printf("%s: %.3f%% of a core\n", calls ? "caller" : "answerer",
           10.0 * (clock() - start) / CLOCKS_PER_SEC);
}
