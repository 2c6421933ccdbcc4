"""Commits and reads through redis-py with its default settings.

Usage: redis_py.py PRIMARY_HOST:PORT FOLLOWER_HOST:PORT
The database must have the table `t (n INT, s TEXT)`.
"""

import sys

import redis


def connect(address):
    host, port = address.split(":")
    return redis.Redis(host=host, port=int(port))


def get_columns(row):
    """Accepts both protocols: the default is RESP2 in old releases and RESP3 in new ones."""
    columns = row[2]
    return (
        columns
        if isinstance(columns, dict)
        else dict(zip(columns[::2], columns[1::2], strict=True))
    )


def get_error(client, *request):
    try:
        reply = client.execute_command(*request)
    except redis.ResponseError as error:
        return error
    raise AssertionError(f"expected an error for {request}, got {reply}")


primary, follower = map(connect, sys.argv[1:])
assert primary.ping()
assert follower.info()["role"] == "follower"

key, text = b"SP1/\x00\xff", "Zürich\r\n"
commit = ("COMMIT", "scan-1", "INSERT", "t", key, 2, "s", text, "n", -7)
lsn = primary.execute_command(*commit)
assert primary.execute_command(*commit) == lsn

read = ("READ", "MINLSN", lsn, "TIMEOUT", 4000, "GET", "t", key, "GET", "t", "absent")
read_lsn, (row, absent_row) = follower.execute_command(*read)
assert (read_lsn, row[:2], absent_row) == (lsn, [key, lsn], None)
assert get_columns(row) == {b"n": b"-7", b"s": text.encode()}

assert str(get_error(primary, "COMMIT", "-", "INSERT", "t", key, 0)).startswith("CONFLICT")
assert isinstance(get_error(follower, *commit), redis.ReadOnlyError)

# The default pipeline sends MULTI, which Waybill lacks: one COMMIT is the transaction.
error_message = ""
try:
    primary.pipeline().execute_command("COMMIT", "-", "INCR", "t", "counter", "n", 1).execute()
except redis.ResponseError as error:
    error_message = str(error)
assert "without MULTI" in error_message, error_message
assert primary.execute_command("READ", "GET", "t", "counter") == [lsn, [None]]
pipeline = primary.pipeline(transaction=False)
for index in range(100):
    pipeline.execute_command("COMMIT", f"count-{index}", "INCR", "t", "counter", "n", 1)
assert pipeline.execute() == list(range(lsn + 1, lsn + 101))
