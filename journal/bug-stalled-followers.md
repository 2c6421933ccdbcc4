# Followers that fell 100 s behind a primary that was short of CPU time

## The symptom

In [a run on nine machines](time-breakdown.md) with 3,000 connections, a voter and another follower fell 108 and 139 s behind. Their threads were idle, and no log had a warning.
Seven of the eight streams were compressed, and the senders took 0.77 of the primary's 3.3 cores.

## The reproduction

The primary has a network namespace and four CPUs, which it shares with three busy loops and with `benchmarks/delay-link.c` (a round trip of 3 ms; this kernel has no netem).
Eight followers and the generator are at the other end: 100,000 commits/s, with up to 48,000 in flight. Two followers without a vote are frozen for 3 s. One run each, on a busy machine:

| | Before | After |
|---|---|---|
| Frames that the two lack 3 s later, thousands | 568 and 498 | 4 and 2 |
| 9 s later | 700 and 973 | 0 |
| 21 s later | 76 and 790 | 1 |
| Cores of the primary's senders, while they are compressing | 0.47 to 0.66 | 0.15 to 0.28 |

The follower that returned in the first run was the one whose stream was plain. Without the busy loops and the freeze, seven streams were compressed too, but none fell behind. A loss of 0.5% did not cause it either, so TCP's window was a wrong guess.

## The cause

Three mechanisms, each harmless alone:

1. The tunnel shared the primary's CPUs, so the links were slow for a moment, and their senders began to compress for two minutes. A compressed send took at most 128 KiB, or 260 commits.
2. A follower that lacks more than the cached log, about a second's worth, is served from the disk. Each such send left the runtime with `block_in_place`, and then yielded until the other streams had run.
   At 100,000 commits/s that cycle had 2.6 ms, which is one wait for a CPU. So the follower got less than the log grew, and nothing was stalled by any timer's measure.
3. The other streams kept the two threads busy. The writer packs only the first 128 KiB of a group, and overload makes groups large, so each sender packed the rest again. The limit of 128 KiB also cut through packed frames, which were then packed anew.

This reproduces the symptom, but the links of that run were not measured, so another cause is not excluded. A later run on five machines, with the fix, had one:
a follower took 12,000 frames/s for 30 s, while its disk reads fell from 12,000/s to 400/s and its I/O threads stayed busy. That points to its disk, but a collapsed TCP window fits too: its socket was examined only afterwards. It then caught up at up to 270,000 frames/s, beside the load and with 40% steal time.
So that nobody has to infer this again, a lagging follower now logs whether it waits for the link, its log or replay, and its upstream logs the state of TCP.

## The fix

- **A stream that needs the disk keeps its thread** for as long as the socket takes its output, up to 100 ms. It no longer takes a worker from the voters either (`node/backlog.rs`).
- **A send takes 1 MiB, compressed or not.** Only 32 KiB are packed on a shared thread; more moves to the stream's own.
- **The cached log is packed in place, once.** The first slow stream pays, and all later ones send the same bytes (`tail_packing.rs`). A wrong verdict on a link is then cheap, so that rule is unchanged.

| Rejected | Why |
|---|---|
| The writer packs whole groups while any link is slow | Simpler, and the disk gains too. But a slow follower would add 2.5 ms to the commits behind each MiB of an import |
| No compression in the senders | On a link of 250 Mbit/s it [more than halves an import](stream-compression.md) |

Each stream still packs groups below 4 KiB, which overload does not produce, and the plain frames that it reads from the disk.
The tests are `streaming::compressed_stream_catches_up_in_as_few_turns_as_a_plain_one` and `packing::cursors_share_the_packing_of_what_the_writer_has_left_plain`. The change of threads has only the measurement above.
