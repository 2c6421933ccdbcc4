"""Checks a recorded history against the promises.

Each reply has an LSN, so the database states its own serial order. The check verifies that this
order agrees with real time, replays the requests in it on the model, and compares each read and
each transaction of the feed when the replay reaches its LSN.
"""

import bisect
import collections
import itertools
import math
import re
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from history import COMMIT_ID_RETENTION_S, Credential, ErrorReply, Exchange, Request
from model import (
    PENDING_VERSION,
    ConflictError,
    Database,
    Operation,
    Row,
    RowId,
    Transaction,
    parse_operations,
    parse_read,
)

MAX_LSN = 1 << 53
COMPLETE_CONSUMER = "complete"
COLUMN_CHANGES = (b"TABLE.DROPCOLUMN", b"TABLE.RENAMECOLUMN")
CHECKED_WRITES = (b"COMMIT", b"TABLE.EXPIRE", *COLUMN_CHANGES)
UNDO_EXCEPTIONS = ((b"EXPIRE", b"manifests"), (b"DELETERANGE", b"manifests"))
# Each other error, and each ERR that EXPECTED_ERRORS does not match, is a violation.
EXPECTED_CODES = {
    *("NOREPLY", "UNKNOWN", "READONLY", "LOADING", "TRYAGAIN", "CONFLICT", "COMMITTED"),
    *("EXPIRED", "NOPERM", "NOAUTH", "TRUNCATED"),
}
EXPECTED_ERRORS = re.compile(
    r"COMMIT.RESOLVE has reported|import .*(not open|aborted)|snapshot .*not open|index.*by_status"
    r"|column.*note|note.*column"
)


class NoVerdictError(Exception):
    """The record lacks something that the check needs."""


class FeedTransaction(NamedTuple):
    commit_id: bytes | None
    user: bytes | None
    changes: list[Any]


class User(NamedTuple):
    secret_command_id: bytes
    grants: frozenset[tuple[bytes, ...]]


@dataclass
class Commit:
    """All attempts with one commit id, in the order sent."""

    attempts: list[Exchange] = field(default_factory=list)
    resolves: list[Exchange] = field(default_factory=list)
    lsn: int | None = None


class Timeline:
    """LSNs with the times at which clients have received them."""

    def __init__(self, points: Iterable[tuple[float, int]]) -> None:
        sorted_points = sorted(points)
        self.times = [time for time, _ in sorted_points]
        self.max_lsns = list(itertools.accumulate((lsn for _, lsn in sorted_points), max))

    def get_max_lsn_before(self, time: float) -> int:
        index = bisect.bisect_left(self.times, time)
        return self.max_lsns[index - 1] if index else 0

    def get_first_time_of(self, lsn: int) -> float:
        return self.times[min(bisect.bisect_left(self.max_lsns, lsn), len(self.times) - 1)]


def get_reply_lsn(reply: Any) -> int | None:
    if isinstance(reply, ErrorReply):
        match = re.match(r"COMMITTED .*?lsn=(\d+)", reply)
        return int(match[1]) if match else None
    lsn = reply[0] if isinstance(reply, list) else reply
    return lsn if isinstance(lsn, int) else None


def get_error_code(exchange: Exchange) -> str | None:
    return exchange.reply.code if isinstance(exchange.reply, ErrorReply) else None


def get_operation_words(request: Request) -> Request:
    return request[4:] if request[2] == b"AFTER" else request[2:]


def has_rights(
    users: dict[bytes, User], credential: Credential, rights: list[tuple[bytes, bytes, bytes]]
) -> bool:
    user = users.get(credential.user or b"")
    return bool(
        user
        and user.secret_command_id == credential.command_id
        and all(
            (right, table) in user.grants or (right, table, b"PREFIX", key[:3]) in user.grants
            for right, table, key in rights
        )
    )


class HistoryCheck:
    def __init__(self, exchanges: list[Exchange], damage_times: dict[str, float]) -> None:
        """`damage_times` has the time of the first flipped bit of each host."""
        self.exchanges, self.damage_times = exchanges, damage_times
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.counts: collections.Counter[str] = collections.Counter()
        self.commits: dict[bytes, Commit] = collections.defaultdict(Commit)
        self.import_parts: dict[tuple[bytes, int], Request] = {}
        self.reads: list[Exchange] = []
        self.feed: dict[int, FeedTransaction] = {}
        self.database = Database()
        self.write_lsns: dict[RowId, int] = {}
        self.before_images: dict[int, dict[RowId, Row | None]] = {}
        # The last commit after which the rules of docs/backup.md may restore or skip more rows.
        self.last_undo_exception_lsn = 0
        self.last_column_change_lsn = 0

    def report_violation(self, kind: str, message: str, exchange: Exchange | None = None) -> None:
        if exchange:
            request = b" ".join(exchange.request).decode(errors="replace")
            message += (
                f" | {exchange.host} {exchange.credential.user!r} at {exchange.send_time:.3f}"
            )
            message += f": {request[:400]} -> {str(exchange.reply)[:300]}"
        self.violations[kind].append(message)

    def run_checks(self) -> None:
        self.group_exchanges()
        self.assemble_feed()
        self.check_commit_ids()
        self.build_timelines()
        self.check_commit_order()
        self.check_read_lsns()
        self.check_rights()
        self.replay_commits()

    def group_exchanges(self) -> None:
        for exchange in sorted(self.exchanges, key=lambda exchange: exchange.send_time):
            request, code = exchange.request, get_error_code(exchange)
            command = request[0]
            if command in CHECKED_WRITES or command.startswith(b"USER."):
                self.commits[request[1]].attempts.append(exchange)
            elif command == b"COMMIT.RESOLVE" and not code:
                self.commits[request[1]].resolves.append(exchange)
            elif command == b"IMPORT.PART":
                self.import_parts[request[1], int(request[2])] = request[3:]
            elif command in (b"READ", b"SNAPSHOT.OPEN") and not code:
                self.reads.append(exchange)
            if code:
                self.counts[f"replies {code}"] += 1
                # A follower whose seed has met damage names the upstream that has it.
                match = re.match(r"CORRUPT upstream ([\d.]+)", exchange.reply)
                damage_time = self.damage_times.get(match[1] if match else exchange.host, math.inf)
                if not (
                    code in EXPECTED_CODES
                    or (code == "ERR" and EXPECTED_ERRORS.search(exchange.reply))
                    or (code == "CORRUPT" and damage_time < exchange.receive_time)
                ):
                    self.report_violation("unexpected_error", code, exchange)

    def assemble_feed(self) -> None:
        streams: dict[str, dict[int, FeedTransaction]] = collections.defaultdict(dict)
        open_changes: dict[str, list[Any]] = collections.defaultdict(list)
        ranges: dict[str, list[int]] = {}
        self.feed_points: list[tuple[float, int]] = []
        for exchange in self.exchanges:
            if exchange.request[0] != b"FEED.READ" or get_error_code(exchange):
                continue
            consumer = exchange.context
            for lsn, _, commit_id, changes, is_complete, user in exchange.reply[1]:
                lsn_range = ranges.setdefault(consumer, [lsn, 0])
                if lsn <= lsn_range[1]:
                    self.report_violation("feed_order", f"LSN {lsn} follows {lsn_range[1]}")
                open_changes[consumer] += changes
                if is_complete:
                    changes = open_changes.pop(consumer)
                    streams[consumer][lsn] = FeedTransaction(commit_id, user, changes)
                    lsn_range[1] = lsn
                self.feed_points.append((exchange.receive_time, lsn))
        self.feed = streams[COMPLETE_CONSUMER]
        lsns = sorted(self.feed)
        for consumer, stream in streams.items():
            first_lsn, last_lsn = ranges[consumer]
            self.counts["feed transactions"] += len(stream)
            expected_lsns = lsns[
                bisect.bisect_left(lsns, first_lsn) : bisect.bisect(lsns, last_lsn)
            ]
            for lsn in stream.keys() | expected_lsns:
                if stream.get(lsn) != self.feed.get(lsn):
                    self.report_violation("feed_agreement", f"{consumer} differs at LSN {lsn}")

    def check_commit_ids(self) -> None:
        feed_lsns: dict[bytes | None, list[int]] = collections.defaultdict(list)
        for lsn, transaction in self.feed.items():
            feed_lsns[transaction.commit_id].append(lsn)
        for commit_id, commit in self.commits.items():
            if not commit.attempts:
                continue
            first = commit.attempts[0]
            replies = commit.attempts + commit.resolves
            reply_lsns = {get_reply_lsn(exchange.reply) for exchange in replies} - {None}
            lsns = reply_lsns.union(feed_lsns.get(commit_id, ()))
            commit.lsn = min(filter(None, lsns), default=None)
            codes = {get_error_code(exchange) for exchange in commit.attempts}
            self.counts["resends"] += len(commit.attempts) - 1
            self.counts["resolves"] += len(commit.resolves)
            self.counts["ids with a lost reply"] += bool(codes & {"NOREPLY", "UNKNOWN"})
            if len(lsns) > 1:
                self.report_violation("exactly_once", f"the id has the LSNs {lsns}", first)
            if first.request[0].startswith(b"USER."):
                if not lsns:
                    raise NoVerdictError(f"the outcome of {first.request} is unknown")
                continue
            if reply_lsns and commit_id not in feed_lsns:
                self.report_violation("durability", f"the feed lacks LSN {reply_lsns}", first)
            if lsns and ("CONFLICT" in codes or not codes & {None, "NOREPLY", "UNKNOWN"}):
                self.report_violation("refused_commit", f"LSN {lsns} despite {codes}", first)
            for resolve in commit.resolves:
                is_retained = resolve.receive_time - first.send_time < COMMIT_ID_RETENTION_S
                if lsns and resolve.reply is None and is_retained:
                    self.report_violation("null_resolve", f"committed at {lsns}", resolve)
            for attempt in commit.attempts[1:]:
                if attempt.request != first.request and not get_error_code(attempt):
                    self.report_violation("changed_resend", "other operations succeed", attempt)

    def build_timelines(self) -> None:
        acknowledgements, host_points = [], collections.defaultdict(list)
        for commit in self.commits.values():
            for exchange in commit.attempts + commit.resolves:
                if lsn := get_reply_lsn(exchange.reply):
                    acknowledgements.append((exchange.receive_time, lsn))
                    if exchange.request[0].startswith(b"USER."):
                        host_points[exchange.host].append((exchange.receive_time, lsn))
        read_points = []
        for read in self.reads:
            if not read.context:
                read_points.append((read.receive_time, read.reply[0]))
                host_points[read.host].append(read_points[-1])
        self.acknowledged = Timeline(acknowledgements)
        self.observed = Timeline(acknowledgements + read_points + self.feed_points)
        self.observed_on_host = collections.defaultdict(
            lambda: Timeline([]), {host: Timeline(points) for host, points in host_points.items()}
        )
        # Negated times and LSNs, so that the maximum before a time is the minimum after it.
        self.sent = Timeline(
            (-commit.attempts[0].send_time, -commit.lsn)
            for commit in self.commits.values()
            if commit.lsn
        )

    def get_upper_lsn(self, exchange: Exchange) -> int:
        """Returns the highest LSN that the reply can reflect."""
        return (-self.sent.get_max_lsn_before(-exchange.receive_time) or MAX_LSN) - 1

    def check_commit_order(self) -> None:
        for commit in self.commits.values():
            if commit.lsn:
                first = commit.attempts[0]
                if commit.lsn <= (lsn := self.observed.get_max_lsn_before(first.send_time)):
                    self.report_violation("real_time_order", f"{commit.lsn} after {lsn}", first)
            for attempt in commit.attempts:
                if get_error_code(attempt) == "EXPIRED":
                    after_time = self.observed.get_first_time_of(int(attempt.request[3]))
                    # The reply with the LSN of AFTER can be late, so allow a third.
                    if attempt.receive_time - after_time < COMMIT_ID_RETENTION_S * 2 / 3:
                        self.report_violation("early_expiry", "EXPIRED", attempt)
        connection_lsns: dict[int, int] = {}
        for exchange in self.exchanges:
            command, previous_lsn = exchange.request[0], connection_lsns.get(exchange.connection_id)
            if command not in (b"COMMIT", b"READ") or get_error_code(exchange) or exchange.context:
                continue
            lsn = get_reply_lsn(exchange.reply) or 0
            if command == b"COMMIT":
                if len(self.commits[exchange.request[1]].attempts) > 1:
                    continue
                connection_lsns[exchange.connection_id] = lsn
            if previous_lsn and lsn < previous_lsn:
                self.report_violation("connection_order", f"after {previous_lsn}", exchange)

    def get_lower_lsns(self, read: Exchange) -> dict[str, int]:
        """Returns the lowest LSN that each applicable promise allows for `read`."""
        options = parse_read(read.request)[0]
        lsns = {"monotonic": self.observed_on_host[read.host].get_max_lsn_before(read.send_time)}
        if b"LATEST" in options:
            lsns["latest"] = self.acknowledged.get_max_lsn_before(read.send_time)
        if b"MINLSN" in options:
            lsns["minlsn"] = int(options[b"MINLSN"])
        if b"MAXLAG" in options:
            time = read.send_time - int(options[b"MAXLAG"]) / 1000
            lsns["maxlag"] = self.acknowledged.get_max_lsn_before(time)
        return lsns

    def check_read_lsns(self) -> None:
        for read in self.reads:
            if not read.context:
                for name, lsn in self.get_lower_lsns(read).items():
                    self.counts[f"reads {name}"] += 1
                    if read.reply[0] < lsn:
                        self.report_violation(f"{name}_read", f"expected LSN {lsn}", read)
            elif b"SNAPSHOT" in read.request and read.reply[0] != read.context[0]:
                self.report_violation("snapshot_lsn", f"expected LSN {read.context[0]}", read)

    def get_operations(self, request: Request) -> list[Operation]:
        if request[0].startswith(b"TABLE."):
            table, key, *arguments = [w for w in get_operation_words(request) if w != b"BEFORE"]
            return [Operation(request[0].removeprefix(b"TABLE."), table, key, arguments)]
        operations = parse_operations(get_operation_words(request))
        if operations[0].name != b"IMPORT":
            return operations
        _, import_id, part_count, _ = operations[0]
        # The parts with rows of the table `filler` are not recorded.
        parts = [self.import_parts.get((import_id, index), ()) for index in range(int(part_count))]
        return [*itertools.chain(*map(parse_operations, parts)), *operations[1:]]

    def check_rights(self) -> None:
        lsns: list[int] = [0]
        states: list[dict[bytes, User]] = [{}]
        commands = [
            (commit.lsn, commit.attempts[0].request)
            for commit in self.commits.values()
            if commit.lsn and commit.attempts[0].request[0].startswith(b"USER.")
        ]
        for lsn, (command, command_id, name, *grant) in sorted(commands):
            users = dict(states[-1])
            secret_command_id, grants = users.pop(name, User(command_id, frozenset()))
            if command == b"USER.GRANT":
                users[name] = User(secret_command_id, grants | {tuple(grant)})
            elif command == b"USER.REVOKE":
                users[name] = User(secret_command_id, grants - {tuple(grant)})
            elif command != b"USER.DROP":
                users[name] = User(command_id, grants)
            lsns.append(lsn)
            states.append(users)
        self.counts["user commands"] = len(commands)
        for exchange in self.exchanges:
            command, code = exchange.request[0], get_error_code(exchange)
            if not exchange.credential.user or code not in (None, "NOPERM"):
                continue
            if command == b"COMMIT":
                rights = [(b"WRITE", *op[1:3]) for op in self.get_operations(exchange.request)]
                if code:
                    # A follower or a deposed primary refuses by its own users.
                    timeline = self.observed_on_host[exchange.host]
                    lower_lsn = timeline.get_max_lsn_before(exchange.send_time)
                else:
                    lower_lsn = exchange.reply[0]
            elif command == b"READ":
                rights = [
                    (b"READ", table, options.get(b"KEY") or options[b"PREFIX"])
                    for _, table, options in parse_read(exchange.request)[1]
                ]
                lower_lsn = max(self.get_lower_lsns(exchange).values())
            else:
                continue
            upper_lsn = self.get_upper_lsn(exchange) if code else exchange.reply[0]
            start = bisect.bisect(lsns, min(lower_lsn, upper_lsn)) - 1
            window = states[start : bisect.bisect(lsns, upper_lsn)]
            self.counts[f"user {command.decode()} {code or 'allowed'}"] += 1
            if all(has_rights(s, exchange.credential, rights) == bool(code) for s in window):
                kind = "granted_right" if code else f"revoked_{command.decode().lower()}"
                self.report_violation(kind, f"LSNs {lower_lsn} to {upper_lsn}", exchange)

    def is_conflicting(self, operations: list[Operation]) -> bool:
        transaction = Transaction(self.database)
        try:
            transaction.run_operations(operations)
            transaction.verify_unique_index()
        except ConflictError:
            return True
        return False

    def replay_commits(self) -> None:
        # At one LSN, the commit comes first, then the reads, then the conflicts that can see it.
        events: list[tuple[int, int, Any]] = [(lsn, 0, None) for lsn in self.feed]
        for read in self.reads:
            events.append((read.context[0] if read.context else read.reply[0], 1, read))
        for commit in self.commits.values():
            conflict = next((a for a in commit.attempts if get_error_code(a) == "CONFLICT"), None)
            if conflict and b"IMPORT" not in conflict.request:
                lower_lsn = self.observed.get_max_lsn_before(commit.attempts[0].send_time)
                events.append((lower_lsn, 2, conflict))
        events.append((MAX_LSN, 0, None))
        events.sort(key=lambda event: event[:2])
        # Conflicts that no state has justified yet, with their last LSN and the keys they name.
        open_conflicts: list[tuple[int, Exchange, list[Operation], set[bytes]]] = []
        for lsn, rank, exchange in events:
            if rank == 0:
                changed_keys = self.apply_commit(lsn) if lsn < MAX_LSN else set()
                conflicts, open_conflicts = open_conflicts, []
                for upper_lsn, conflict, operations, keys in conflicts:
                    if lsn > upper_lsn:
                        self.report_violation("justified_conflict", f"to {upper_lsn}", conflict)
                    elif keys.isdisjoint(changed_keys) or not self.is_conflicting(operations):
                        open_conflicts.append((upper_lsn, conflict, operations, keys))
            elif rank == 1:
                self.compare_read(exchange)
            else:
                self.counts["conflicts"] += 1
                operations = self.get_operations(exchange.request)
                if not self.is_conflicting(operations):
                    keys = {operation.key for operation in operations}
                    keys.update(re.findall(rb'"(.*?)"', exchange.reply.encode()))
                    upper_lsn = self.get_upper_lsn(exchange)
                    open_conflicts.append((upper_lsn, exchange, operations, keys))

    def compare_read(self, read: Exchange) -> None:
        if read.request[0] != b"READ":
            return
        for query, result in zip(parse_read(read.request)[1], read.reply[1], strict=True):
            kind = "index_result" if b"INDEX" in query.options else "read_result"
            self.counts[f"{kind}s"] += 1
            skipped_count = read.context[1] if read.context else 0
            if difference := self.database.compare_result(query, result, skipped_count):
                self.report_violation(kind, f"{query}: {difference}", read)

    def apply_commit(self, lsn: int) -> set[bytes]:
        """Returns the keys that the commit at `lsn` has written."""
        commit_id, _, changes = self.feed[lsn]
        actual = Transaction(self.database)
        actual.apply_feed_changes(changes)
        if commit_id and commit_id.startswith(b"undo-"):
            self.check_undo(int(commit_id.split(b"-")[1]), lsn, actual)
        elif commit_id and commit_id in self.commits:
            self.check_commit(self.commits[commit_id], lsn, actual)
        elif actual.changes:
            self.report_violation("unsent_commit", f"LSN {lsn} has the id {commit_id!r}")
        try:
            actual.verify_unique_index()
        except ConflictError as error:
            self.report_violation("unique_index", f"LSN {lsn}: {error}")
        for row_id, row in actual.changes.items():
            self.database.store_row(row_id, row)
            self.write_lsns[row_id] = lsn
        return {key for _, key in actual.changes}

    def check_commit(self, commit: Commit, lsn: int, actual: Transaction) -> None:
        first, expected = commit.attempts[0], Transaction(self.database)
        is_import = b"IMPORT" in first.request
        self.counts["imports" if is_import else "commits"] += 1
        if self.feed[lsn].user != first.credential.user:
            self.report_violation("feed_user", f"LSN {lsn} names {self.feed[lsn].user!r}", first)
        operations = self.get_operations(first.request)
        if first.request[0] in COLUMN_CHANGES:
            self.counts["column changes"] += 1
            self.last_column_change_lsn = lsn
        start_lsn = int(get_operation_words(first.request)[1]) if is_import else lsn
        if start_lsn < self.last_column_change_lsn and operations[0].table == b"events":
            # No reply tells which parts preceded the change, so reads must only match the feed.
            self.counts["imports across a column change"] += 1
            return
        try:
            expected.run_operations(operations)
        except ConflictError as error:
            self.report_violation("serializability", f"LSN {lsn}: {error}", first)
            return
        for attempt in commit.attempts:
            if isinstance(attempt.reply, list) and attempt.reply[1:] != expected.returned_values:
                message = f"expected {expected.returned_values}"
                self.report_violation("returned_value", message, attempt)
        # In a transaction of several frames, a version is the LSN of any of them.
        is_chained = is_import or b"blobs" in first.request
        for row_id in expected.changes.keys() | actual.changes.keys():
            row, expected_row = actual.get_row(row_id), expected.get_row(row_id)
            if row and expected_row and expected_row.version == PENDING_VERSION:
                is_valid = is_chained and row.version <= lsn and row_id in actual.changes
                expected_row = Row(row.version if is_valid else lsn, expected_row.columns)
            if row != expected_row:
                message = f"LSN {lsn}, {row_id}: {row}, expected {expected_row}"
                self.report_violation("commit_effect", message, first)
                break
        if is_import:
            self.counts["imported rows"] += len(expected.changes)
            self.before_images[lsn] = {r: self.database.rows.get(r) for r in expected.changes}
        if any(op[:2] in UNDO_EXCEPTIONS for op in operations):
            self.last_undo_exception_lsn = lsn

    def check_undo(self, target_lsn: int, lsn: int, actual: Transaction) -> None:
        """An undo changes only rows that no later commit has written, and restores them all."""
        self.counts["undos"] += 1
        old_rows = self.before_images[target_lsn]
        for row_id in old_rows.keys() | actual.changes.keys():
            rows = actual.get_row(row_id), self.database.rows.get(row_id), old_rows.get(row_id)
            new_values, current_values, old_values = (row and row.columns for row in rows)
            is_unwritten = self.write_lsns.get(row_id) == target_lsn
            message = f"LSN {lsn} undoes {target_lsn}, {row_id}: new, current and old are {rows}"
            if new_values != current_values:
                self.counts["undone rows"] += 1
                if not is_unwritten or new_values != old_values:
                    self.report_violation("undo_overwrite", message)
            elif is_unwritten and new_values != old_values:
                may_be_duplicate = old_values and b"label" in old_values
                may_be_deleted = not current_values and self.last_undo_exception_lsn > target_lsn
                if not may_be_duplicate and not may_be_deleted:
                    self.report_violation("undo_omission", message)
