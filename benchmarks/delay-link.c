// Joins two TUN devices by a link with a delay and with loss, where the kernel lacks netem.
//
// usage: delay-link DEVICE_A DEVICE_B DELAY_US LOSS_PERCENT
//   DELAY_US and LOSS_PERCENT apply to each direction. Move the devices into their namespaces afterwards.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <pthread.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define QUEUE_LENGTH 4096
#define NANOS_PER_SECOND 1000000000

struct packet {
    int64_t due_nanos;
    ssize_t length;
    char bytes[65536];
};

static int64_t delay_nanos;
static double loss_probability;

static int64_t get_time_nanos(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return (int64_t)time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

static int open_device(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    int descriptor = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (descriptor < 0 || ioctl(descriptor, TUNSETIFF, &request) < 0) err(1, "cannot open %s", name);
    return descriptor;
}

// `argument` points to the source's descriptor, followed by the target's.
static void *forward_packets(void *argument) {
    const int *descriptors = argument;
    struct packet *queue = calloc(QUEUE_LENGTH, sizeof *queue);
    if (!queue) err(1, "cannot allocate the queue");
    unsigned short seed[3] = {descriptors[0]};
    for (size_t head = 0, tail = 0;;) {
        struct packet *newest = &queue[tail % QUEUE_LENGTH], *oldest = &queue[head % QUEUE_LENGTH];
        int64_t wait_nanos = head < tail ? oldest->due_nanos - get_time_nanos() : NANOS_PER_SECOND - 1;
        if (wait_nanos <= 0) {
            // A device that is down loses the packet.
            if (write(descriptors[1], oldest->bytes, oldest->length) < 0) {}
            head++;
        }
        int has_room = tail - head < QUEUE_LENGTH;
        if (has_room && (newest->length = read(descriptors[0], newest->bytes, sizeof newest->bytes)) > 0) {
            newest->due_nanos = get_time_nanos() + delay_nanos;
            tail += erand48(seed) >= loss_probability;
        } else if (wait_nanos > 0) {
            struct pollfd source = {descriptors[0], has_room ? POLLIN : 0, 0};
            ppoll(&source, 1, &(struct timespec){0, wait_nanos}, NULL);
        }
    }
}

int main(int argument_count, char **arguments) {
    if (argument_count != 5) errx(2, "expected DEVICE_A DEVICE_B DELAY_US LOSS_PERCENT");
    delay_nanos = atoll(arguments[3]) * 1000;
    loss_probability = atof(arguments[4]) / 100;
    int descriptors[3] = {open_device(arguments[1]), open_device(arguments[2])};
    descriptors[2] = descriptors[0];
    pthread_t thread;
    pthread_create(&thread, NULL, forward_packets, descriptors + 1);
    forward_packets(descriptors);
}
