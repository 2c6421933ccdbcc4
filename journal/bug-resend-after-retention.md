# A caller's own commit id applies twice after its retention

**Found by** a review (by a model) of the limits in the documents. It is a documented limit.

**Symptom.** `COMMIT id ...` without `AFTER`, resent after `--commit-id-retention`, applies again. With `AFTER`, or with an id that a client has generated, it gets `EXPIRED`.

## No bounded state can tell

Take two histories that commit different sets of ids and end with the same rows. If the node's state is the same after both, it must answer an id from only one of the sets in the same way:
it applies a resend, or refuses a new commit. So the state must differ for every set, and grows without bound. An arbitrary id says nothing of its age, and `AFTER` is what adds that.

## Attempt: never forget an id

The index can already leave memory, so this needs only `--commit-id-retention 100y`. One connection pipelined commits with new ids to a node with a memory limit of 64 MiB, an eighth of the supported minimum.
One run of a development build, on a busy machine:

| Ids so far, millions | 1 | 2 | 3 | 4 | 5 | 6 | 7 |
|---|--:|--:|--:|--:|--:|--:|--:|
| CPU per commit, µs | 3.6 | 4.1 | 9.0 | 30 | 60 | 77 | 107 |

Once the tags exceed their memory, each commit reads a row of every older generation. At 4 GiB that begins after 420 million ids, which is three hours at 40,000 commits/s.
An index with one read per lookup would still grow by 112 GB a day, and fill any disk. That trades this limit for an outage.

Requiring `AFTER` would close the limit, and break every program that follows the documents.

A second reading confirmed the argument: it assumes only that ids are arbitrary, and that a new id must never be refused. An application that needs permanent deduplication
pays for that state itself, with an `INSERT` of a receipt row in the same commit.

**Test.** `resend_without_after_counts_as_new_beyond_retention_unless_it_inserts_a_receipt` in `crates/engine/tests`.
