// Measures the CPU time of one probe and its reply after 2 ms of sleep, without TLS and without a runtime.
// Usage: round-floor none|udp|tcp|epoll. `none` only sleeps.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { ROUND_COUNT = 1500 };
static int server, uses_epoll;

static double read_microseconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec * 1e6 + time.tv_nsec / 1e3;
}

static void *answer_probes(void *unused) {
    char buffer[64];
    int poller = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    if (uses_epoll) epoll_ctl(poller, EPOLL_CTL_ADD, server, &event);
    for (;;) {
        if (uses_epoll) epoll_wait(poller, &event, 1, -1);
        if (recv(server, buffer, 64, 0) <= 0 || send(server, buffer, 64, 0) < 0) return unused;
    }
}

int main(int count, char **arguments) {
    const char *mode = arguments[count - 1];
    int type = strcmp(mode, "udp") ? SOCK_STREAM : SOCK_DGRAM, one = 1;
    uses_epoll = !strcmp(mode, "epoll");
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int client = socket(AF_INET, type, 0);
    server = socket(AF_INET, type, 0);
    bind(server, (void *)&address, length);
    getsockname(server, (void *)&address, &length);
    listen(server, 1);
    connect(client, (void *)&address, length);
    getsockname(client, (void *)&address, &length);
    if (type == SOCK_STREAM) server = accept(server, 0, 0);
    else connect(server, (void *)&address, length);
    setsockopt(client, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    setsockopt(server, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    pthread_t thread;
    pthread_create(&thread, 0, answer_probes, 0);
    double latency = 0;
    for (int round = 0; round < ROUND_COUNT; round++) {
        char buffer[256] = {0};
        usleep(2000);
        if (!strcmp(mode, "none")) continue;
        double start = read_microseconds(CLOCK_MONOTONIC);
        send(client, buffer, 27, 0);
        poll(&(struct pollfd){client, POLLIN}, 1, -1);
        recv(client, buffer, 64, 0);
        latency += read_microseconds(CLOCK_MONOTONIC) - start;
    }
    double requester = read_microseconds(CLOCK_THREAD_CPUTIME_ID);
    printf("%-5s requester %5.1f us, responder %5.1f us, latency %6.1f us\n", mode, requester / ROUND_COUNT,
           (read_microseconds(CLOCK_PROCESS_CPUTIME_ID) - requester) / ROUND_COUNT, latency / ROUND_COUNT);
}
