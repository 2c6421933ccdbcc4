"""The clients. They choose requests at random and know no expected result."""

import collections
import itertools
import multiprocessing
import os
import random
import threading
import time
import traceback
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from check import COMPLETE_CONSUMER, get_reply_lsn
from history import ADMIN, Connection, Credential, ErrorReply, Recorder, Request, encode_words
from model import (
    COMPARISONS,
    INDEXED_TABLES,
    INDEXES,
    PARCEL_TABLES,
    REBUILT_INDEX,
    TABLES,
    UNIQUE_INDEX,
)

Words = list[Any]
KEY_COUNT = 24_000
FILLER_KEY_COUNT = 200_000
DEPOTS = [f"D{index}" for index in range(8)]
STATUSES = ["accepted", "sorted", "loaded", "delivered", "returned", "lost", ""]
USER_NAMES = [b"ams", b"ber", b"cph"]
RETRIED_CODES = ("NOREPLY", "UNKNOWN", "READONLY", "LOADING", "TRYAGAIN", "CORRUPT")
COMMIT_NUMBERS = itertools.count()


class SharedState:
    """What the processes of the load share."""

    def __init__(self, hosts: list[str], directory: Path, seed: int) -> None:
        self.hosts, self.directory, self.seed = hosts, directory, seed
        self.acknowledged_lsn = multiprocessing.RawValue("q", 1)
        self.import_lsn = multiprocessing.RawValue("q", 0)
        self.feed_lsn = multiprocessing.RawValue("q", 0)
        self.is_running = multiprocessing.RawValue("b", True)
        self.is_feed_running = multiprocessing.RawValue("b", True)
        self.is_flooding = multiprocessing.RawValue("b", False)
        self.is_aborted = multiprocessing.RawValue("b", False)
        self.has_failed = multiprocessing.RawValue("b", False)


def is_retried(reply: Any) -> bool:
    return isinstance(reply, ErrorReply) and reply.code in RETRIED_CODES


def create_commit_id() -> str:
    return f"{os.getpid()}.{next(COMMIT_NUMBERS)}"


def format_key(number: int) -> str:
    return f"{DEPOTS[number % 8]}/{number // 8:05}"


class Client:
    def __init__(self, name: str, shared: SharedState, recorder: Recorder | None) -> None:
        self.name, self.shared, self.recorder = name, shared, recorder
        self.random = random.Random(f"{shared.seed} {name}")
        self.connection = Connection(shared.hosts[0], recorder)
        self.versions: dict[tuple[str, str], int] = {}

    def switch_host(self, reply: Any = None, credential: Credential | None = None) -> None:
        host = self.random.choice(self.shared.hosts)
        if isinstance(reply, ErrorReply) and "primary=" in reply:
            host = reply.split("primary=")[1].split(":")[0] or host
        elif reply is not None:
            time.sleep(0.02)
        self.connection.close()
        self.connection = Connection(host, self.recorder, credential or self.connection.credential)

    def note_reply(self, reply: Any) -> None:
        if (lsn := get_reply_lsn(reply) or 0) > self.shared.acknowledged_lsn.value:
            self.shared.acknowledged_lsn.value = lsn

    def execute_until_final(self, *words: Any, timeout_s: float = 150) -> Any:
        deadline = time.monotonic() + timeout_s
        while is_retried(reply := self.connection.execute(*words)):
            if time.monotonic() > deadline or self.shared.is_aborted.value:
                break
            self.switch_host(reply)
        return reply

    def create_schema(self) -> None:
        for table, columns in {**TABLES, b"filler": "data BYTES", b"erased": "data BYTES"}.items():
            self.note_reply(self.execute_until_final("TABLE.CREATE", table, *columns.split()))
        for table, index in itertools.product(INDEXED_TABLES, INDEXES):
            self.create_index(table, index)
        while b"building" in itertools.chain(*self.execute_until_final("INDEX.LIST")[1]):
            time.sleep(0.05)

    def create_index(self, table: bytes, index: bytes) -> None:
        definition = [len(INDEXES[index]), *INDEXES[index], *["UNIQUE"] * (index == UNIQUE_INDEX)]
        self.execute_until_final("INDEX.CREATE", create_commit_id(), table, index, *definition)

    def choose_key(self) -> str:
        """A few keys are far busier than the rest."""
        return format_key(int(KEY_COUNT * self.random.random() ** self.random.choice([1, 6])))

    def choose_values(self, columns: list[str]) -> Words:
        choice, randrange = self.random.choice, self.random.randrange
        values = {
            "depot": choice(DEPOTS),
            "status": choice(STATUSES),
            "grams": randrange(-500, 30_000),
            "label": f"L{randrange(choice([40, 100_000]))}",
            "note": self.random.randbytes(randrange(choice([60, 60, 400]))).hex(),
        }
        return [len(columns), *itertools.chain(*[(column, values[column]) for column in columns])]

    def choose_columns(self) -> list[str]:
        columns = ["depot", "status", "grams", "note"] + ["label"] * (self.random.random() < 0.3)
        return self.random.sample(columns, self.random.randint(1, len(columns)))

    def choose_condition(self) -> Words:
        column = self.random.choice(["grams", "status"])
        return [column, self.random.choice(list(COMPARISONS)), self.choose_values([column])[2]]

    def choose_operation(self) -> Words:
        table = self.random.choices(["parcels", "events", "manifests"], [20, 12, 1])[0]
        key, draw = self.choose_key(), self.random.random()
        if draw < 0.6:
            names = ["PUT", "MERGE", "INSERT", "UPDATE", "PUTIFABSENT", "FILL"]
            name, columns = self.random.choices(names, [6, 6, 1, 2, 1, 1])[0], self.choose_columns()
            null_column = self.random.choice(["label", "status"])
            has_null = name in ("MERGE", "UPDATE") and null_column not in columns and draw < 0.2
            null_words = ["NULL", 1, null_column] if has_null else []
            return [name, table, key, *self.choose_values(columns), *null_words]
        if draw < 0.75:
            return ["INCR", table, key, "grams", self.random.randint(-9, 9)]
        if draw < 0.83:
            return ["DELETE", table, key]
        if draw < 0.832:
            return ["DELETERANGE", table, key, key[:-1] + "9~"]
        if draw < 0.87 and self.versions:
            (table, key), version = self.versions.popitem()
            return ["CHECK", table, key, version, "INCR", table, key, "grams", 1]
        if draw < 0.9:
            return ["REQUIRE", table, key, *self.choose_condition()]
        if draw < 0.95:
            return ["IF", table, key, *self.choose_condition(), 1, "DELETE", table, key]
        return ["RETURN", table, key, 2, "grams", "label"]

    def build_commit(self, operations: Words) -> Request:
        """Each commit returns a counter, so that a lost or repeated one shows in the next."""
        after = ["AFTER", self.shared.acknowledged_lsn.value]
        counter = ["INCR", "counters", self.name, "n", 1, "RETURN", "counters", self.name, 1, "n"]
        return encode_words("COMMIT", create_commit_id(), *after, *operations, *counter)

    def run_writer(self) -> None:
        pending: list[Request] = []
        finished: collections.deque[tuple[Request, bool]] = collections.deque(maxlen=3000)
        while self.shared.is_running.value:
            requests, pending = pending, []
            while len(requests) < 16:
                operations = [self.choose_operation() for _ in range(self.random.randint(1, 3))]
                requests.append(self.build_commit(list(itertools.chain(*operations))))
            first_extra_index = len(requests)
            if finished:
                age = int(len(finished) * self.random.random() ** 2)
                old_request, has_committed = finished[-1 - age]
                is_changed = has_committed and self.random.random() < 0.2
                requests.append(old_request + encode_words("DELETE", "parcels", "x") * is_changed)
            key = self.choose_key()
            requests.append(encode_words("READ", "GET", "parcels", key))
            if self.random.random() < 0.03:
                requests.insert(0, (b"COMMIT.RESOLVE", requests[0][1]))
            replies = self.connection.execute_pipeline(requests)
            if isinstance(replies[-1], list) and (row := replies[-1][1][0]):
                self.versions["parcels", key] = row[1]
            for request, reply in zip(requests[:first_extra_index], replies, strict=False):
                self.note_reply(reply)
                if not is_retried(reply):
                    if request[0] == b"COMMIT" and self.random.random() < 0.15:
                        finished.append((request, isinstance(reply, list)))
                elif (draw := self.random.random()) < 0.8:
                    pending.append(request)
                elif draw < 0.9:
                    pending.append((b"COMMIT.RESOLVE", request[1]))
            if is_retried(replies[1]):
                self.switch_host(replies[1])
            time.sleep(self.random.random() * 0.06)

    def run_blob_writer(self) -> None:
        while self.shared.is_running.value:
            operations: Words = []
            for _ in range(self.random.randint(1, 4)):
                data = self.random.randbytes(int(2_000_000 * self.random.random() ** 4))
                operations += ["PUT", "blobs", f"b{self.random.randrange(30)}", 1, "data", data]
            self.note_reply(self.execute_until_final(*self.build_commit(operations), timeout_s=3))
            time.sleep(self.random.random() * 2)

    def choose_import_part(self, table: str, has_labels: bool, merge_names: list[str]) -> Words:
        words: Words = []
        for _ in range(self.random.randrange(1, 150)):
            key, draw = self.choose_key(), self.random.random()
            values = self.choose_values(["depot", "status", "grams", "note"])
            if has_labels and draw < 0.1:
                name = self.random.choice(["PUT", "PUTIFABSENT", *merge_names])
                words += [name, table, key, 1, "label", f"I{self.random.randrange(100_000)}"]
            elif draw < 0.75:
                words += [self.random.choice(["PUT", "MERGE", "PUTIFABSENT"]), table, key, *values]
            elif draw < 0.85:
                name = self.random.choice(merge_names)
                columns = self.choose_columns() if table == "events" else ["note"]
                words += [name, table, key, *self.choose_values(columns)]
            else:
                words += ["DELETE", table, key]
        return words

    def run_import(self, parts: list[Words]) -> Any:
        import_id = self.execute_until_final("IMPORT.BEGIN", timeout_s=3)
        if isinstance(import_id, ErrorReply):
            return import_id
        for index, part in enumerate(parts):
            reply = self.execute_until_final("IMPORT.PART", import_id, index, *part, timeout_s=3)
            if isinstance(reply, ErrorReply):
                break
            time.sleep(self.random.random() * 0.05)
        else:
            time.sleep(3 * self.random.random() ** 3)
            request = self.build_commit(["IMPORT", import_id, len(parts)])
            self.note_reply(reply := self.execute_until_final(*request, timeout_s=10))
        if isinstance(reply, ErrorReply):
            self.connection.execute("IMPORT.ABORT", import_id)
        return reply

    def run_importer(self) -> None:
        while self.shared.is_running.value:
            table, has_labels = (
                self.random.choice([*PARCEL_TABLES, b"events"]),
                self.random.random() < 0.3,
            )
            part_count = self.random.randint(1, 30)
            # No column is dropped while an open import fills it.
            merge_names = self.random.choice([["MERGE"], ["MERGE", "FILL"]])
            parts = [
                self.choose_import_part(table.decode(), has_labels, merge_names)
                for _ in range(part_count)
            ]
            if self.random.random() < 0.3:
                parts.insert(0, ["INSERT", table, self.choose_key(), 1, "note", "inserted"])
            reply = self.run_import(parts)
            if isinstance(reply, list) and table == b"manifests":
                self.shared.import_lsn.value = reply[0]
            time.sleep(self.random.random() * 3)

    def run_large_importer(self) -> None:
        """Imports of 60 MB, whose checked rows are spread between those of `filler`."""
        while self.shared.is_running.value:
            parts = []
            for _ in range(30):
                parts.append(self.choose_import_part("manifests", False, ["MERGE", "FILL"]))
                for _ in range(2):
                    keys = self.random.sample(range(FILLER_KEY_COUNT), 1000)
                    rows = [("PUT", "filler", k, 1, "data", os.urandom(1000)) for k in keys]
                    parts.append(list(itertools.chain(*rows)))
            self.run_import(parts)
            time.sleep(self.random.random() * 12)

    def run_cache_evictor(self) -> None:
        """Reads more of `filler` than the caches hold, so that they evict the checked rows."""
        while self.shared.is_running.value:
            self.switch_host()
            for _ in range(10):
                keys = self.random.sample(range(FILLER_KEY_COUNT), 300)
                requests = [encode_words("READ", "GET", "filler", key) for key in keys]
                self.connection.execute_pipeline(requests)
                time.sleep(0.01)

    def run_maintenance(self) -> None:
        """Rebuilds an index, expires rows, renames and drops a column, and purges."""
        past_lsns: collections.deque[int] = collections.deque(maxlen=25)
        while self.shared.is_running.value:
            past_lsns.append(self.shared.acknowledged_lsn.value)
            table, draw = self.random.choice(PARCEL_TABLES), self.random.random()
            header = create_commit_id(), "AFTER", past_lsns[-1], table
            if draw < 0.2:
                self.execute_until_final("TABLE.EXPIRE", *header, "BEFORE", past_lsns[0])
            elif draw < 0.25:
                self.execute_until_final("TABLE.PURGE", table, "PREFIX", "D1/")
            elif draw < 0.35 and table == b"events":
                self.execute_until_final("TABLE.RENAMECOLUMN", *header, "note", "memo")
                time.sleep(self.random.random() * 0.3)
                self.execute_until_final(
                    "TABLE.RENAMECOLUMN", create_commit_id(), table, "memo", "note"
                )
            elif draw < 0.55 and table == b"events":
                self.execute_until_final("TABLE.DROPCOLUMN", *header, "note")
                self.execute_until_final("TABLE.ADDCOLUMN", table, "note", "TEXT")
            elif draw < 0.5:
                self.execute_until_final("INDEX.DROP", *header, REBUILT_INDEX)
                self.create_index(table, REBUILT_INDEX)
            else:
                Connection(self.random.choice(self.shared.hosts)).execute("DB.CHECKPOINT")
            time.sleep(self.random.random() * 1.5)

    def choose_query(self) -> Words:
        table, draw = self.random.choice(PARCEL_TABLES), self.random.random()
        end = ["REV"] * self.random.randrange(2) + ["LIMIT", self.random.randint(1, 25)]
        if draw < 0.25:
            return ["GET", table, self.choose_key()]
        if draw < 0.255:
            return ["GET", "blobs", f"b{self.random.randrange(30)}"]
        if draw < 0.35:
            return ["SCAN", "counters", "LIMIT", 100]
        if draw < 0.5 or table not in INDEXED_TABLES:
            return ["SCAN", table, self.random.choice(["FROM", "BEFORE"]), self.choose_key(), *end]
        if self.random.random() < 0.3:
            end = ["COUNT"]
        if self.random.random() < 0.3:
            end = ["WHERE", *self.choose_condition(), *end]
        if b"COUNT" not in encode_words(*end) and self.random.random() < 0.2:
            end = ["COLUMNS", 1, "note", *end]
        grams, status = self.random.randrange(-500, 30_000), self.random.choice(STATUSES)
        selections: list[Words] = [
            ["PREFIX", self.choose_key()[:-1]],
            ["INDEX", "by_depot", "EQ", 2, self.random.choice(DEPOTS), status],
            ["INDEX", "by_grams", "FROM", grams, "BEFORE", grams + 100],
            ["INDEX", "by_label", "EQ", 1, f"L{self.random.randrange(40)}"],
            ["INDEX", "by_label", "PREFIX", f"{self.random.choice('IL')}{grams % 90 + 10}"],
            ["INDEX", "by_status", "EQ", 1, status, "FROM", grams, "BEFORE", grams + 500],
        ]
        return ["FIND", table, *self.random.choice(selections), *end]

    def choose_freshness(self) -> Words:
        choices: list[Words] = [
            [],
            ["LATEST", "TIMEOUT", 300],
            ["MINLSN", self.shared.acknowledged_lsn.value, "TIMEOUT", 300],
            ["MAXLAG", self.random.choice([20, 100, 1000])],
        ]
        return self.random.choice(choices)

    def run_reader(self, host: str) -> None:
        connection = Connection(host, self.recorder)
        while self.shared.is_running.value:
            freshness = self.choose_freshness()
            requests = [
                encode_words("READ", *freshness, *self.choose_query(), *self.choose_query())
                for _ in range(3)
            ]
            connection.execute_pipeline(requests)
            time.sleep(self.random.random() * 0.06)

    def run_snapshot_reader(self) -> None:
        while self.shared.is_running.value:
            self.switch_host()
            reply = self.connection.execute("SNAPSHOT.OPEN", *["LATEST"] * self.random.randrange(2))
            if isinstance(reply, list):
                time.sleep(self.random.random() * 2)
                table, index = self.random.choice(INDEXED_TABLES), self.random.choice(list(INDEXES))
                options, selection = ["SNAPSHOT", reply[1]], [table, "INDEX", index]
                read_pages(self.connection, options, reply[0], selection, max_page_count=2)
                self.connection.execute("SNAPSHOT.CLOSE", reply[1])

    def run_feed_consumer(self, is_complete: bool) -> None:
        """The complete consumer skips nothing. The other pauses, and may restart at NOW."""
        cursor, consumer = b"0", COMPLETE_CONSUMER if is_complete else create_commit_id()
        tables = list(itertools.chain(*[("TABLE", table) for table in TABLES]))
        while self.shared.is_feed_running.value:
            limit = self.random.choice([100, 1000, 5000])
            words = ["FEED.READ", cursor, *tables, "USERS", "EPOCH", "LIMIT", limit, "WAIT", 100]
            reply = self.connection.execute(*words, context=consumer)
            if isinstance(reply, ErrorReply):
                if reply.code == "TRUNCATED" and not is_complete:
                    cursor, consumer = b"NOW", create_commit_id()
                self.switch_host(reply)
                continue
            cursor, transactions = reply
            if is_complete and transactions and transactions[-1][4]:
                self.shared.feed_lsn.value = transactions[-1][0]
            if self.random.random() < (0.03 if transactions else 0.5):
                self.switch_host()
            if not is_complete and self.random.random() < 0.01:
                time.sleep(self.random.random() * 4)
            time.sleep(0.005)

    def run_user_command(self, command: str, name: bytes, *grant: Any) -> Credential | None:
        """Resends the command until it has its LSN. Returns the new secret, if one arrived."""
        command_id = create_commit_id().encode()
        reply = self.execute_until_final(command, command_id, name, *grant)
        self.note_reply(self.execute_until_final(command, command_id, name, *grant))
        return Credential(name, command_id, reply) if isinstance(reply, bytes) else None

    def run_user_admin(self, credentials: dict[bytes, Credential]) -> None:
        while self.shared.is_running.value:
            name, draw = self.random.choice(USER_NAMES), self.random.random()
            if name in credentials and draw < 0.9:
                command = self.random.choice(["USER.GRANT", "USER.GRANT", "USER.REVOKE"])
                right, depot = self.random.choice(["READ", "WRITE"]), self.random.choice(DEPOTS[:2])
                self.run_user_command(command, name, right, "parcels", "PREFIX", f"{depot}/")
            else:
                credential = None
                if name not in credentials or draw < 0.93:
                    if name in credentials:
                        self.run_user_command("USER.DROP", name)
                    credential = self.run_user_command("USER.CREATE", name)
                    self.run_user_command("USER.GRANT", name, "READ", "counters")
                    self.run_user_command("USER.GRANT", name, "WRITE", "counters")
                while not credential:
                    if self.shared.is_aborted.value:
                        return
                    credential = self.run_user_command("USER.ROTATE", name)
                credentials[name] = credential
            time.sleep(self.random.random() * 0.1)

    def run_user(self, name: bytes, credentials: dict[bytes, Credential], is_writer: bool) -> None:
        """Keeps an old secret until it is refused. A resend never changes the secret."""
        while self.shared.is_running.value:
            time.sleep(self.random.random() * 0.03)
            if name not in credentials:
                continue
            if self.connection.credential is ADMIN:
                self.switch_host(credential=credentials[name])
            prefix = self.random.choice(DEPOTS[:2]) + "/"
            key = prefix + self.choose_key()[3:]
            put = ["PUT", "parcels", key, *self.choose_values(["depot", "status", "grams"])]
            if not is_writer:
                queries: list[Words] = [
                    ["GET", "parcels", key],
                    ["SCAN", "parcels", "PREFIX", prefix, "LIMIT", 3],
                ]
                query = self.random.choice(queries)
                reply = self.connection.execute("READ", *self.choose_freshness(), *query)
            elif self.random.random() < 0.02:
                reply = self.run_import([put, put])
            else:
                reply = self.execute_until_final(*self.build_commit(put), timeout_s=0.3)
            is_refused = isinstance(reply, ErrorReply) and reply.code != "NOPERM"
            if is_refused or (not is_writer and self.random.random() < 0.05):
                self.switch_host(reply, credentials[name])

    def run_flood(self) -> None:
        """While `is_flooding` is set, sends unrecorded commits as fast as the primary answers."""
        requests = [
            encode_words("COMMIT", "-", "PUT", "filler", key, 1, "data", self.random.randbytes(200))
            for key in self.random.sample(range(FILLER_KEY_COUNT), 8_000)
        ]
        while self.shared.is_running.value:
            if not self.shared.is_flooding.value:
                time.sleep(0.05)
            elif is_retried(reply := self.connection.execute_pipeline(requests)[-1]):
                self.switch_host(reply)


def read_pages(
    connection: Connection, options: Words, lsn: int, selection: Words, max_page_count: int = 1000
) -> bool:
    """Pages through a FIND that must show the state at `lsn`. Returns whether it got to the end."""
    cursor: Words = []
    row_count = 0
    limit = 5 if selection[0] == b"blobs" else 2000
    for _ in range(max_page_count):
        words = ["READ", *options, "FIND", *selection, *cursor, "LIMIT", limit]
        reply = connection.execute(*words, context=(lsn, row_count))
        if isinstance(reply, ErrorReply):
            return False
        next_cursor, rows = reply[1][0]
        if next_cursor is None:
            return True
        cursor, row_count = ["CURSOR", next_cursor], row_count + len(rows)
    return False


def run_clients(shared: SharedState, roles: dict[str, Callable[[Client], None]]) -> None:
    recorder = Recorder(shared.directory)

    def run_role(name: str) -> None:
        try:
            roles[name](Client(name, shared, None if name.startswith("flood") else recorder))
        except Exception:
            shared.has_failed.value = True
            traceback.print_exc()

    threads = [threading.Thread(target=run_role, args=(name,)) for name in roles]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def start_load(shared: SharedState, is_large: bool) -> list[multiprocessing.Process]:
    """Returns the processes of the load. The last one consumes the feed."""
    credentials: dict[bytes, Credential] = {}
    groups: list[dict[str, Callable[[Client], None]]] = [
        {f"writer{index}": Client.run_writer for index in range(4)},
        {
            "importer0": Client.run_importer,
            "importer1": Client.run_importer,
            "blobs": Client.run_blob_writer,
            "maintenance": Client.run_maintenance,
            "snapshots": Client.run_snapshot_reader,
        },
        {
            f"reader{index}-{host}": partial(Client.run_reader, host=host)
            for host in shared.hosts
            for index in range(2)
        },
        {
            "users": partial(Client.run_user_admin, credentials=credentials),
            **{
                f"{name.decode()}{is_writer}": partial(
                    Client.run_user, name=name, credentials=credentials, is_writer=is_writer
                )
                for name in USER_NAMES
                for is_writer in (False, True)
            },
        },
        {f"flood{index}": Client.run_flood for index in range(6)},
        {
            f"feed{is_complete}": partial(Client.run_feed_consumer, is_complete=is_complete)
            for is_complete in (False, True)
        },
    ]
    if is_large:
        groups.insert(0, {"large": Client.run_large_importer, "evictor": Client.run_cache_evictor})
    processes = [
        multiprocessing.Process(target=run_clients, args=(shared, roles), daemon=True)
        for roles in groups
    ]
    for process in processes:
        process.start()
    return processes
