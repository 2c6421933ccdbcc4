// Measures what a server must spend on sockets alone when each request arrives in its own packet.
//
// usage: cc -O2 -o socket-costs benchmarks/socket-costs.c -luring -pthread
//        ./socket-costs MODE CONNECTION_COUNT REQUESTS_PER_SECOND
//   MODE  epoll       epoll_wait, recv and send, as Waybill
//         uring-send  the same, but one io_uring_enter sends all replies of a group
//         uring       multishot receives into provided buffers too, on registered descriptors
//
// One client thread sends 600-byte requests to the connections in turn, and never sleeps, so no reply
// has to wake it. One server thread answers them in groups, once per millisecond.
#define _GNU_SOURCE
#include <err.h>
#include <liburing.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <stdlib.h>
#include <stdio.h>
#include <string.h>
#include <sys/epoll.h>

enum { MAX_CONNECTION_COUNT = 4096, REQUEST_BYTES = 600, BUFFER_BYTES = 4096, BUFFER_COUNT = 1024 };
enum { EVENT_COUNT = 256, SEND_TAG = MAX_CONNECTION_COUNT, DURATION_S = 1 };
static const double GROUP_INTERVAL_S = 0.001;
static const char REPLY[] = ":12345678\r\n";

static int connection_count, rate, client_sockets[MAX_CONNECTION_COUNT], server_sockets[MAX_CONNECTION_COUNT];
static char buffers[BUFFER_COUNT][BUFFER_BYTES];
static struct io_uring ring;
static struct io_uring_buf_ring *buffer_ring;
// The indexes of the connections that await a reply.
static int waiting_indexes[1 << 20], waiting_count;

static double read_clock(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static int create_poller(const int *sockets) {
    int poller = epoll_create1(0);
    for (int index = 0; index < connection_count; index++) {
        struct epoll_event event = {EPOLLIN | EPOLLET, {.u32 = index}};
        epoll_ctl(poller, EPOLL_CTL_ADD, sockets[index], &event);
    }
    return poller;
}

static void *run_client(void *unused) {
    static char buffer[BUFFER_BYTES];
    struct epoll_event events[EVENT_COUNT];
    int poller = create_poller(client_sockets);
    double start_time = read_clock(CLOCK_MONOTONIC);
    for (long sent_count = 0;;) {
        if (sent_count < (read_clock(CLOCK_MONOTONIC) - start_time) * rate)
            send(client_sockets[sent_count++ % connection_count], buffer, REQUEST_BYTES, 0);
        for (int index = epoll_wait(poller, events, 2, 0); index-- > 0;)
            recv(client_sockets[events[index].data.u32], buffer, BUFFER_BYTES, MSG_DONTWAIT);
    }
    return unused;
}

static void open_connections(void) {
    struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
    socklen_t length = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
    if (bind(listener, &address, length) || listen(listener, 1) || getsockname(listener, &address, &length))
        err(1, "cannot listen");
    for (int index = 0; index < connection_count; index++) {
        client_sockets[index] = socket(AF_INET, SOCK_STREAM, 0);
        setsockopt(client_sockets[index], IPPROTO_TCP, TCP_NODELAY, &one, sizeof one);
        if (connect(client_sockets[index], &address, length) ||
            (server_sockets[index] = accept4(listener, NULL, NULL, SOCK_NONBLOCK)) < 0)
            err(1, "cannot open connection %d", index);
    }
}

static struct io_uring_sqe *add_request(uint64_t tag) {
    if (io_uring_sq_space_left(&ring) == 0) io_uring_submit(&ring);
    struct io_uring_sqe *request = io_uring_get_sqe(&ring);
    request->user_data = tag;
    return request;
}

static void provide_buffer(int buffer_index) {
    io_uring_buf_ring_add(buffer_ring, buffers[buffer_index], BUFFER_BYTES, buffer_index, BUFFER_COUNT - 1, 0);
    io_uring_buf_ring_advance(buffer_ring, 1);
}

static void start_receive(int index) {
    struct io_uring_sqe *request = add_request(index);
    io_uring_prep_recv_multishot(request, index, NULL, 0, 0);
    request->flags = IOSQE_BUFFER_SELECT | IOSQE_FIXED_FILE;
    request->buf_group = 0;
}

static void set_up_ring(void) {
    buffer_ring = aligned_alloc(4096, BUFFER_COUNT * sizeof(struct io_uring_buf));
    io_uring_buf_ring_init(buffer_ring);
    struct io_uring_buf_reg registration = {(uintptr_t)buffer_ring, BUFFER_COUNT};
    if (io_uring_queue_init(4096, &ring, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) ||
        io_uring_register_files(&ring, server_sockets, connection_count) ||
        io_uring_register_buf_ring(&ring, &registration, 0))
        errx(1, "cannot set up io_uring");
    for (int index = 0; index < BUFFER_COUNT; index++) provide_buffer(index);
}

static void receive_with_epoll(int poller) {
    struct epoll_event events[EVENT_COUNT];
    for (int index = epoll_wait(poller, events, EVENT_COUNT, 0); index-- > 0;)
        if (recv(server_sockets[events[index].data.u32], buffers[0], BUFFER_BYTES, 0) > 0)
            waiting_indexes[waiting_count++] = events[index].data.u32;
}

// One call completes at most 20 receives. Returns whether more may be waiting.
static bool receive_with_ring(void) {
    io_uring_submit_and_get_events(&ring);
    bool is_batch_full = io_uring_cq_ready(&ring) >= 20;
    for (struct io_uring_cqe *result; io_uring_peek_cqe(&ring, &result) == 0; io_uring_cqe_seen(&ring, result)) {
        if (result->user_data == SEND_TAG) errx(1, "a send has returned %d", result->res);
        if (result->res > 0) {
            waiting_indexes[waiting_count++] = result->user_data;
            provide_buffer(result->flags >> IORING_CQE_BUFFER_SHIFT);
        }
        if (!(result->flags & IORING_CQE_F_MORE)) start_receive(result->user_data);
    }
    return is_batch_full;
}

static void send_replies(bool uses_ring) {
    while (waiting_count > 0) {
        int index = waiting_indexes[--waiting_count];
        if (uses_ring) {
            struct io_uring_sqe *request = add_request(SEND_TAG);
            io_uring_prep_send(request, index, REPLY, strlen(REPLY), 0);
            request->flags = IOSQE_FIXED_FILE | IOSQE_CQE_SKIP_SUCCESS;
        } else {
            send(server_sockets[index], REPLY, strlen(REPLY), 0);
        }
    }
    if (uses_ring) io_uring_submit(&ring);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4 || (connection_count = atoi(arguments[2])) > MAX_CONNECTION_COUNT)
        errx(2, "usage: socket-costs epoll|uring-send|uring CONNECTION_COUNT REQUESTS_PER_SECOND");
    rate = atoi(arguments[3]);
    bool sends_with_ring = strcmp(arguments[1], "epoll"), receives_with_ring = !strcmp(arguments[1], "uring");
    open_connections();
    set_up_ring();
    int poller = receives_with_ring ? -1 : create_poller(server_sockets);
    for (int index = 0; receives_with_ring && index < connection_count; index++) start_receive(index);
    pthread_t client;
    pthread_create(&client, NULL, run_client, NULL);

    long request_count = 0;
    double busy_s = 0, end_time = read_clock(CLOCK_MONOTONIC) + DURATION_S;
    while (read_clock(CLOCK_MONOTONIC) < end_time) {
        usleep(GROUP_INTERVAL_S * 1e6);
        double initial_cpu_s = read_clock(CLOCK_THREAD_CPUTIME_ID);
        if (!receives_with_ring) receive_with_epoll(poller);
        while (receives_with_ring && receive_with_ring()) {}
        request_count += waiting_count;
        send_replies(sends_with_ring);
        busy_s += read_clock(CLOCK_THREAD_CPUTIME_ID) - initial_cpu_s;
    }
    printf("%s: %.2f us per request, %ld requests/s\n", arguments[1], busy_s * 1e6 / request_count,
           request_count / DURATION_S);
}
