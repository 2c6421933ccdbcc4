# Request shapes

One run of `cargo run --release --example shapes` at commit `db0d7d1`, on one node of the
[32-core VM](../../docs/performance.md#hardware), with 0.25% steal time. An earlier run of the same build was up to five times slower
in some groups, probably because the host was busy. The probes are small requests on other connections.

The result cache answers the shapes that repeat few `GET`s: those over 1,000 tables, of a hot row,
with a read option, and beside stalled clients. [Performance](../../docs/performance.md) has a killed or frozen follower at peak.

| Shape                                          | Operations/s |  p50 ms |  p99 ms | CPU µs/operation | Slowest probe read ms | Slowest probe commit ms | CPU by thread |
|---|--:|--:|--:|--:|--:|--:|---|
| Commit of 1 INSERT, 1 in flight                |         1395 |    0.66 |    1.43 |           322.38 |                       |                         | sequence 60%, io 34% |
| Commit of 1 INSERT, 512 in flight              |       327946 |    1.39 |    3.64 |             9.38 |                  0.79 |                    6.93 | io 37%, apply 17%, pace 13% |
| Commit of 30 INSERTs                           |      1155647 |    1.50 |    3.27 |             2.40 |                  0.45 |                    3.14 | io 45%, apply 20%, sequence 14% |
| Commit of 3,000 INSERTs                        |       900614 |    5.60 |    9.97 |             1.74 |                  0.79 |                    5.91 | apply 29%, io 27%, disk-read 17% |
| Commit of 3,000 UPDATEs of rows in files       |       560760 |    9.16 |   21.95 |             4.03 |                  1.14 |                    6.25 | disk-read 38%, tokio-rt-worker 12%, io 12% |
| INSERT of a row of 20 bytes                    |       373820 |    1.27 |    2.92 |             7.82 |                  0.46 |                    3.98 | io 39%, apply 17%, pace 13% |
| GET of a row of 20 bytes                       |       410642 |    0.14 |    0.36 |             5.11 |                  1.55 |                    2.74 | io 91% |
| INSERT of a row of 2 kB                        |        80014 |    1.51 |    3.32 |            29.46 |                  0.78 |                    3.38 | io 40%, sequence 15%, apply 12% |
| GET of a row of 2 kB                           |       142172 |    0.11 |    0.27 |            17.01 |                  0.78 |                    4.14 | io 78%, tokio-rt-worker 18% |
| INSERT of a row of 64 kB                       |         5408 |    1.38 |    3.12 |           337.40 |                  0.24 |                    2.64 | io 32%, sequence 17%, write 16% |
| GET of a row of 64 kB                          |        33145 |    0.11 |    0.21 |            58.90 |                  0.62 |                    1.64 | io 96% |
| INSERT of a row of 1 MB                        |          489 |    3.63 |    8.73 |          3298.09 |                  1.02 |                    6.79 | io 38%, apply 24%, sequence 17% |
| GET of a row of 1 MB                           |         6336 |    0.62 |    1.02 |           560.58 |                  0.57 |                    1.67 | io 62%, disk-read 35% |
| Commit of 4 INSERTs, random binary keys        |       667368 |    1.36 |    3.80 |             3.85 |                  0.41 |                    4.58 | io 45%, apply 18%, sequence 15% |
| Commit of 4 INSERTs, sequential keys           |       798313 |    1.22 |    2.37 |             3.79 |                  0.43 |                    2.63 | io 52%, apply 18%, sequence 10% |
| Commit of 4 INSERTs, keys that share 1 kB      |       435807 |    2.15 |    4.39 |             7.36 |                  0.27 |                    5.18 | io 44%, sequence 21%, apply 19% |
| INCR of one row by every commit                |       450565 |    1.08 |    2.22 |             6.08 |                  0.39 |                    2.80 | io 48%, apply 16%, sequence 13% |
| Commit that conflicts                          |       973549 |    0.45 |    1.41 |             3.53 |                  0.38 |                    1.50 | io 76%, sequence 23% |
| Commit whose id is resent                      |      1054094 |    0.43 |    1.29 |             2.87 |                  0.45 |                    1.92 | io 85%, sequence 12% |
| TABLE.CREATE of 1,000 tables                   |         1662 |    0.56 |    1.20 |           330.71 |                  0.39 |                    1.64 | sequence 61%, io 34% |
| INCR over 1,000 tables                         |       388123 |    1.25 |    2.53 |             9.19 |                  0.56 |                    3.87 | io 44%, apply 19%, pace 11% |
| Checkpoint of 1,000 tables, per table          |         1823 |  548.06 |  548.06 |          1912.47 |                  0.57 |                    2.25 | flush 81% |
| DELETERANGE over 1,000 tables                  |         9007 |    0.85 |    1.49 |           127.33 |                  0.99 |                    1.99 | io 53%, sequence 45% |
| GET over 1,000 tables                          |       436318 |    0.14 |    0.32 |             4.33 |                  0.80 |                    4.70 | io 93% |
| PUT of 1,000 columns, in order                 |         5916 |    1.15 |    2.54 |           272.32 |                  1.18 |                    3.59 | io 45%, write 16%, witness 13% |
| PUT of 1,000 columns, shuffled                 |         5660 |    1.23 |    1.97 |           371.81 |                  0.59 |                    2.20 | io 56%, write 13%, witness 11% |
| INCR of the last of 1,000 columns              |        51599 |    2.37 |    4.66 |            59.30 |                  1.19 |                    5.82 | sequence 25%, pace 25%, io 23% |
| GET of 1,000 columns                           |        20759 |    0.33 |    0.53 |            60.84 |                  0.55 |                    3.56 | io 92% |
| GET, 1 in flight                               |         7838 |    0.12 |    0.30 |            60.06 |                       |                         | io 97% |
| GET, 64 in flight                              |       405300 |    0.14 |    0.35 |             5.52 |                  0.76 |                    3.96 | io 89% |
| READ of 100 GETs, per row                      |      1261836 |    0.30 |    0.57 |             1.98 |                  0.77 |                    2.09 | io 97% |
| Forward SCAN of 10 rows                        |       218457 |    0.25 |    0.43 |             9.87 |                  0.49 |                    2.07 | io 96% |
| Reverse SCAN of 10 rows                        |       206029 |    0.27 |    0.49 |            11.34 |                  0.52 |                    2.46 | io 96% |
| Forward SCAN of 3,000 rows, per row            |      6087057 |    2.05 |    3.02 |             0.31 |                  1.88 |                    2.90 | disk-read 61%, io 34% |
| Forward SCAN of 100,000 rows, per row          |      2516510 |   75.90 |  118.78 |             0.35 |                  1.32 |                    3.89 | disk-read 67%, io 22% |
| Reverse SCAN of 100,000 rows, per row          |      3524489 |   52.08 |   80.72 |             0.30 |                  1.30 |                    2.61 | disk-read 67%, io 23% |
| GET of a hot row                               |      1133188 |    0.10 |    0.19 |             2.02 |                  1.39 |                    2.38 | io 96% |
| GET with a MINLSN that is applied              |       771493 |    0.14 |    0.58 |             3.55 |                  3.01 |                    7.24 | io 96% |
| GET with MAXLAG                                |       903102 |    0.13 |    0.28 |             3.62 |                  1.28 |                    3.15 | io 97% |
| GET in a snapshot                              |       888820 |    0.13 |    0.36 |             3.72 |                  0.86 |                    3.84 | io 97% |
| GET that waits for its MINLSN, 256 at once     |        39994 |    6.41 |    7.79 |            27.60 |                  1.29 |                    3.80 | io 90% |
| SNAPSHOT.OPEN and SNAPSHOT.CLOSE               |        16261 |    0.23 |    0.63 |           107.45 |                  2.50 |                    5.21 | io 94% |
| SCAN past a DELETERANGE of 100,000 new rows    |        96556 |    0.14 |    0.38 |            21.82 |                  0.63 |                    2.96 | io 82%, pace 13% |
| SCAN past 100,000 DELETEs in memory            |        83154 |    0.15 |    0.36 |            45.58 |                  1.63 |                    5.53 | disk-read 48%, io 48% |
| SCAN past 100,000 DELETEs in files             |        97501 |    0.15 |    0.35 |            21.71 |                  0.84 |                    2.35 | io 95% |
| Commit of 1 small DELETERANGE                  |       217885 |    2.27 |    3.99 |            12.21 |                  0.56 |                    3.92 | apply 35%, io 29%, sequence 18% |
| Commit of 3,000 small DELETERANGEs             |       179414 |   16.60 |   19.62 |             5.85 |                  0.53 |                   15.85 | apply 54%, sequence 31% |
| SCAN past one of many small DELETERANGEs       |       261812 |    0.21 |    0.46 |             9.81 |                  1.54 |                    2.78 | io 96% |
| Queue: SCAN, DELETE and PUT, per row           |       168407 |    1.09 |    2.59 |            11.01 |                  0.45 |                    6.91 | io 37%, apply 19%, write 16% |
| Queue: SCAN, DELETERANGE and PUT, per row      |       171913 |    1.11 |    2.27 |            11.09 |                  0.81 |                    3.17 | io 33%, write 17%, apply 16% |
| Import of 50 MB of new rows                    |      1046870 |  238.32 |  238.32 |             1.66 |                  0.81 |                    4.67 | apply 23%, io 23%, sequence 20% |
| Import of 50 MB that overwrites live rows      |      1249669 |  199.62 |  199.62 |             1.53 |                  0.47 |                    4.53 | io 26%, apply 23%, sequence 18% |
| Import of 1,000,000 rows of 10 bytes           |      2398488 |  416.33 |  416.33 |             1.17 |                  0.58 |                    5.53 | apply 35%, io 20%, compact 11% |
| 16 concurrent imports of the same keys         |      1292206 |  234.94 |  245.27 |             1.86 |                  2.64 |                    4.83 | io 32%, apply 26%, sequence 12% |
| Import of 1 row per part, 1 part in flight     |         1548 |  645.59 |  645.59 |           340.10 |                  0.82 |                    2.04 | sequence 56%, io 38% |
| 256 concurrent imports of 1 row per part       |        55495 |  383.63 |  401.45 |            56.80 |                  2.79 |                    8.10 | io 63%, apply 11% |
| Consecutive imports of 10,000 rows             |       528703 |   15.89 |   49.48 |             3.01 |                  0.53 |                   18.53 | flush 20%, apply 15%, io 15% |
| Commit of 1 INSERT, 3,000 connections          |       187431 |   15.61 |   22.11 |            26.73 |                  2.31 |                   18.43 | io 71% |
| GET, 3,000 connections                         |       187313 |   15.11 |   25.81 |            19.09 |                 25.12 |                   26.37 | io 96% |
| Idle with 3,000 connections, per second        |            1 | 1000.19 | 1000.19 |         11404.98 |                       |                         | waybill 27%, scrub 13%, compact 12% |
| Burst of 3,000 commits after 3 s of idleness   |       180105 |    2.30 |    4.05 |             9.28 |                  0.35 |                    2.89 | io 50%, sequence 15%, apply 14% |
| 32 clients send scans and read nothing, in all |            1 | 1008.45 | 1008.45 |        366188.15 |                  3.36 |                    5.72 | io 74%, sequence 19% |
| GET beside those clients                       |       469801 |    0.12 |    0.31 |             3.70 |                  2.00 |                    2.72 | io 95% |
| Commit of 1 INSERT beside those clients        |       323135 |    1.42 |    4.56 |             9.39 |                  3.38 |                    5.91 | io 36%, pace 17%, apply 16% |
