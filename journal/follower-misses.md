# The misses of a follower beyond memory

## Problem

In [the peak hour](peak-hour.md), followers made 37,000 to 45,000 disk reads/s for 37,500 tracking reads/s, and refused 4 to 15% of them. That was the limit of their disks.

## Roofline

Disk reads per request are the share of misses times the disk reads per miss. Each tenfold range of popularity gets a sixth of the reads, so the first factor falls only with the logarithm of the cache.
The million recent shipments take 280 MB in the row cache, and their newest events 1.1 GB. A model of the sets, with 20 minutes of the hour's reads and a cache that each import shrinks by 65 MB:

| Row cache and policy | Misses of a recent history | Of any shipment | Disk reads per request, at 3.3 and 1.9 per miss |
|---|--:|--:|--:|
| **550 MB, as built** | 10.9% | 9.6% | 0.52 |
| The same without imports | 10.3% | 9.2% | 0.49 |
| Never admit an empty history | 10.9% | 9.6% | 0.52 |
| Also admit only second misses while the cache regrows | 11.1% | 9.7% | 0.53 |
| Admit and evict by a sketch of frequencies, per byte and disk read | 11.3% | 9.7% | 0.53 |
| 700 MB, as built | 8.5% | 8.0% | 0.41 |

So the policy is not the problem: a marginal entry is read once in two minutes, too rarely to learn its rank. The hour had twice the model's disk reads, so something else was.

## Rehearsal

A follower in a cgroup of 800 MB, at the hour's rates, with 280,000 recent shipments and a retention of 50 s. That is the hour at 0.28 of its size: the row cache had about 200 MB.
Temporary counters gave the cause of each miss, and the kind of file of each disk read. Other jobs kept the machine busy, so counts are reliable and times are not. Figures are per second, from the 60th to the 80th second of one run each.

| | `b60a7f7c` | Old versions and expiry | Also wider merges |
|---|--:|--:|--:|
| Lookups whose entry was newer than their view | 12,200 | 450 | 510 |
| Hits of scans | 20,400 | 31,900 | 32,200 |
| Prefixes that an expiry had invalidated | 1,350 | 100 | 100 |
| Scans that needed the disk | 4,750 | 4,280 | 4,050 |
| Disk reads for events | 20,400 | 21,300 | 16,200 |
| Disk reads for shipments; for their patches | 4,170; 860 | 4,220; 880 | 4,160; 940 |
| Cores of the I/O threads and rings | 3.2 | 2.5 | 2.3 |

## Entries that were too new

**A third of all reads found their entry, and could not use it.** An asynchronous follower replays frames as they arrive, and publishes them up to 20 ms later. In that time, each of the 50 most popular shipments is written again.
Such a read searched all layers, and needed the base row and the newest runs from the page cache.

| Option | Verdict |
|---|---|
| Replay only after the follower's sync | Not built. By calculation 7% would still miss, as on a voter, and [a read of one's own write](read-your-writes.md) would wait for the replay again |
| Keep one previous version in each entry | Not built. Frames also arrive between a sync and its publication, so the hottest entries need the versions of several steps |
| Keep all versions of every entry | Not built. Most writes would allocate, and free a millisecond later |
| **A set keeps old versions once a reader has needed one** | Chosen (20cf3114) |

An old version has a range of sequence numbers, so it is right whatever happens later. Any write to its set drops it once the view has passed that range. A set stops after 64 versions that nobody has asked for.

**Wrong guess:** that these misses caused many disk reads. They cost CPU time, but their blocks were nearly always in the page cache.

## Expiry

An expiry invalidated each entry with an expired row. At the end of the cache, a history has about ten events within the retention, so those entries lasted for a few expiries at most.
Now a reader omits the expired rows (081d69b2). An entry that has lost a row is complete only if nothing follows its last one, so it records the highest version that it has pushed out.
That is unknown if its scan had stopped at the limit. Such an entry is read once more when it first runs short.

## Runs per history

A cold history took 4 to 5 disk reads, because no run of an expiring table could exceed a sixth of it. Merges that [cold scans have paid for](merge-policy.md#the-price-of-a-surplus-read) may now take half (910ae92b).
Two followers of one primary, one with each limit: 23 to 30% fewer disk reads for events in the last three windows, for 7% more written bytes and 4% more space.

## Memory

By the model, 10% more row cache save 8% of the disk reads.

| Change | Gain, by calculation |
|---|---|
| Keys and versions of a prefix are relative to the previous row (c2537435) | A cached event takes 116 bytes in place of 130. A write now encodes its whole entry again |
| No filters in memory for a table that nobody has searched (f1e874ac) | 45 to 50 MiB in the hour, for the inventory |

The second applies only while the row cache is full, and the first search loads the filters in the background. Otherwise a follower without readers would meet its first ones with all filters on the disk.

A shipment still takes 280 bytes: 195 of key and value, 53 of headers, and 32 of its set. Packing the headers would save 3%.

## Reads against replay

In the hour, a follower with a slow disk lagged by 14 s. From reading the code, [the limit on cold reads](row-cache.md#overload-d0c619d) ignored late flushes. And once late merges had lowered it, the short queue ran empty, which
[doubles the limit](overload-limits.md#refusals-of-cold-reads-below-the-disks-capacity). Both are changed (959ec82f), and only unit tests cover that.

## CPU time

**Wrong guess:** that moving the futures of lookups, of several kilobytes each, costs 6% of a read. The profile was of a build without link-time optimization, and a release build has no such copies.
A separate pass over the row cache avoided them (562bf2b0), and is reverted (e45dfb4a).

A filter that is loaded as a whole is now one allocation, because each probe first missed the CPU cache on the address of its page. That load had 4.3% of an uncached read. An empty prefix enters the row cache only at its second miss;
filling had about 3%. Neither gain could be resolved by itself on the busy machine.

## In the hour

Ten minutes into a run at 57b19cb2, on 19 GB of tables:

| | Before | Asynchronous followers | A voter |
|---|--:|--:|--:|
| Disk reads/s | 37,000 to 45,000 | 24,000 to 28,000 | 31,000 to 37,000 |
| Row cache, MiB | Not recorded | 580 to 660 | 460 to 550 |

That is 0.7 per request where the model has 0.45. The device's count includes merges, and the voter also loads the primary's rows. The rings took 0.9 to 1.3 cores, over half of it in the kernel.

## Late merges

The rehearsal's tables had up to 60 runs, and the merge pressure peaked at 0.4 to 1.0 in most windows. **Wrong guess:** that the planner caused it, which looks up the sampled keys of each run in each newer one before it starts a merge.
That took half a thread and 1,800 block reads per second. But a follower that skipped it while merges were late had the same pressure, and then hardly ever got an estimate. That change was not committed.
The four threads were inside paced merges for three quarters of the time, and used half a core.

So a busy follower is often under some pressure while its disk has room. The limit on cold reads therefore shrinks only above the pressure at which the pacing ends.

Without any pacing, a follower had a quarter fewer disk reads and a pressure of at most 0.3 for the first 50 s. Then the disk that it shared was busy, and both followers had the same figures. The pacing was left as it is.

## Reads on the new primary

After the loss of the primary in that run, its successor kept serving a fifth of the reads, and committed only 100,000/s. The generator left a connection that still answered only for the former primary, which never came back.
It now leaves any node that the client has avoided for 2 s. In a small local run, the new primary got 1,036 of 4,000 reads/s before, and none after.

The clients choose a node for each read, so they had no such fault. But reading them showed another: one refusal suspended a follower for a second, and a suspended follower ranked below the primary.
With a few percent of refusals on every follower, nearly all reads would have gone to the primary. An overloaded follower now ranks between the other followers and the primary.
The price is that an idle primary no longer relieves a single overloaded follower.

## On a quiet machine: all four targets are missed

e095f980 on 32 cores, three runs each, with at most 0.6% of steal time in the first two rows.

| Load | Earlier build | Now | Target |
|---|---|---|---|
| CPU time of the threads that serve 37,500 reads/s, beside 40,000 commits/s for 15 s, µs per read | `13509e9`: 19.9, 19.4, 19.1 | 22.1, 22.1, 22.4 | 12 |
| Uncached reads, thousands/s | `154fe1c`: 785, 867, 829 | 753, 777, 809 | 1.0 of it; this is 0.90 to 0.98 |
| `benchmarks/cold-histories.sh` for 30 s: reads answered, thousands/s of 150, by window | Not run | 84, 30, 102; 74, 43, 39; 103, 113, 92 | All |
| Its restarted follower: read p99 in the first five seconds, ms | Not run | 140, 85, 14, 10.5, 5.5, in one run | 10 |

**A read from memory costs 14% more than at `13509e9`.** [The cause](read-costs.md) was found later. In 15 s, over a quarter of the lookups are first reads, which no change here makes cheaper, and which now encode their rows.

The five nodes began with cold caches and 28 to 55 runs. Their disk gave 52,000 to 55,000 reads/s at a queue of 256, with 186 to 327 MB/s of writes, and the host withheld 0.5 to 1.5 cores.
After 30 s a row cache had only 99 to 134 MiB, so these runs measure a start and not the steady state. Commit p99 was 83 to 665 ms, and no answer was wrong.
In three windows nothing was refused, although reads waited for 10 s and more in the generator. We suspect that its 16 reads per connection leave too few of them pending to begin an overload.

The restarted follower was ready after 6.7 to 8.9 s, and its source had that small cache. In two of the three runs, the generator printed no window afterwards, for a reason that the run did not keep.
