#!/usr/bin/env python3
"""Shows that each check can fail: plants one wrong record at a time in a history that passes.

Usage: plant_errors.py DIRECTORY, after `run.py BINARY DIRECTORY --seconds 20 --faults kill`.
"""

import copy
import gc
import sys
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from check import COMPLETE_CONSUMER, HistoryCheck, get_error_code
from history import NO_REPLY, ErrorReply, Exchange, encode_words, load_history
from model import parse_read


class Planter:
    """Each `plant_KIND` changes the history so that the check must report KIND."""

    def __init__(self, history: list[Exchange], baseline: HistoryCheck) -> None:
        self.history, self.baseline = list(history), baseline

    def find_indexes(self, *words: bytes, code: str | None = None) -> Iterator[int]:
        """Yields the exchanges with `words` and `code`, from the end of the history."""
        for index, exchange in reversed(list(enumerate(self.history))):
            if get_error_code(exchange) == code and set(words) <= set(exchange.request):
                yield index

    def change_exchange(self, index: int, **fields: Any) -> None:
        self.history[index] = self.history[index]._replace(**fields)

    def copy_reply(self, index: int) -> Any:
        self.change_exchange(index, reply=copy.deepcopy(self.history[index].reply))
        return self.history[index].reply

    def find_commit(self, *words: bytes) -> int:
        """Returns a writer's acknowledged commit that was sent once."""
        return next(
            index
            for index in self.find_indexes(b"COMMIT", b"writer0", *words)
            if len(self.baseline.commits[self.history[index].request[1]].attempts) == 1
        )

    def add_exchange(self, index: int, **fields: Any) -> None:
        """Adds a changed copy of an exchange, which is sent after the reply to that one."""
        time = self.history[index].receive_time + 0.001
        fields |= {"send_time": time, "receive_time": time + 0.001, "connection_id": 0}
        self.history.append(self.history[index]._replace(**fields))

    def find_transaction(self, condition: Callable[[Any], Any]) -> tuple[list[Any], Any]:
        """Returns a page of the complete feed, and its last transaction that meets `condition`."""
        for index in self.find_indexes(b"FEED.READ"):
            exchange = self.history[index]
            if exchange.context == COMPLETE_CONSUMER and any(map(condition, exchange.reply[1])):
                page = self.copy_reply(index)[1]
                return page, list(filter(condition, page))[-1]
        raise LookupError("the feed has no such transaction")

    def find_commit_in_feed(self, *words: bytes) -> tuple[list[Any], Any]:
        commit_id = self.history[self.find_commit(*words)].request[1]
        return self.find_transaction(lambda transaction: transaction[2] == commit_id)

    def find_undo(self) -> Any:
        return self.find_transaction(lambda t: (t[2] or b"").startswith(b"undo-") and t[3])[1]

    def make_read_stale(self, word: bytes, promise: str) -> None:
        for index in self.find_indexes(b"READ", word):
            if not self.history[index].context:
                lsn = self.baseline.get_lower_lsns(self.history[index])[promise]
                self.copy_reply(index)[0] = lsn - 1
                return

    def find_rows(self, has_index: bool) -> list[Any]:
        for index in self.find_indexes(b"READ", b"FIND", b"LIMIT"):
            exchange = self.history[index]
            query, result = parse_read(exchange.request)[1][0], exchange.reply[1][0]
            is_selected = (b"INDEX" in query.options) == has_index and b"LIMIT" in query.options
            if query.name == b"FIND" and is_selected and result[0] is None and result[1]:
                rows: list[Any] = self.copy_reply(index)[1][0][1]
                return rows
        raise LookupError(f"no complete FIND has rows, with has_index={has_index}")

    def use_revoked_right(self, command: bytes) -> None:
        index = next(
            i for i in self.find_indexes(command, b"parcels") if self.history[i].credential.user
        )
        request = [w.replace(b"D0/", b"D7/", 1) for w in self.history[index].request]
        self.change_exchange(index, request=tuple(w.replace(b"D1/", b"D7/", 1) for w in request))

    def plant_durability(self) -> None:
        page, transaction = self.find_commit_in_feed()
        page.remove(transaction)

    def plant_exactly_once(self) -> None:
        reply = self.history[index := self.find_commit()].reply
        self.add_exchange(index, reply=[reply[0] + 1, *reply[1:]])

    def plant_refused_commit(self) -> None:
        self.change_exchange(self.find_commit(), reply=ErrorReply("TRYAGAIN overload"))

    def plant_null_resolve(self) -> None:
        request = self.history[index := self.find_commit()].request
        self.add_exchange(index, request=(b"COMMIT.RESOLVE", request[1]), reply=None)

    def plant_changed_resend(self) -> None:
        request = self.history[index := self.find_commit()].request
        self.add_exchange(index, request=request + encode_words("DELETE", "parcels", "x"))

    def plant_early_expiry(self) -> None:
        self.add_exchange(self.find_commit(), reply=ErrorReply("EXPIRED"))

    def plant_real_time_order(self) -> None:
        time = self.history[index := self.find_commit()].receive_time + 0.001
        self.change_exchange(index, send_time=time, receive_time=time + 0.001)

    def plant_connection_order(self) -> None:
        commit = self.history[self.find_commit()]
        request, reply = encode_words("READ", "GET", "blobs", "x"), [commit.reply[0] - 1, [None]]
        self.history.append(commit._replace(request=request, reply=reply))

    def plant_returned_value(self) -> None:
        self.copy_reply(self.find_commit())[-1] += b"0"

    def plant_serializability(self) -> None:
        request = self.history[index := self.find_commit()].request
        self.change_exchange(index, request=request + encode_words("CHECK", "parcels", "x", "*"))

    def plant_justified_conflict(self) -> None:
        request = encode_words("COMMIT", "planted", "CHECK", "parcels", "x", 0)
        self.add_exchange(self.find_commit(), request=request, reply=ErrorReply("CONFLICT"))

    def plant_commit_effect(self) -> None:
        """Half an import, after a lost reply."""
        commit = self.history[index := next(self.find_indexes(b"IMPORT", b"importer0"))]
        self.change_exchange(index, reply=NO_REPLY)
        changes = self.find_transaction(lambda t: t[0] == commit.reply[0] and t[3])[1][3]
        del changes[len(changes) // 2 :]

    def plant_unique_index(self) -> None:
        changes = [[b"put", b"parcels", key, 1, [b"label", b"same"]] for key in (b"x", b"y")]
        self.find_commit_in_feed()[1][3] += changes

    def plant_unsent_commit(self) -> None:
        del self.history[self.find_commit()]

    def plant_feed_order(self) -> None:
        page, transaction = self.find_commit_in_feed()
        page.append(transaction)

    def plant_feed_agreement(self) -> None:
        for index in self.find_indexes(b"FEED.READ"):
            exchange = self.history[index]
            if exchange.context != COMPLETE_CONSUMER and len(exchange.reply[1]) > 2:
                del self.copy_reply(index)[1][1]
                return

    def plant_feed_user(self) -> None:
        self.find_commit_in_feed()[1][5] = b"ams"

    def plant_read_result(self) -> None:
        self.find_rows(has_index=False)[0][1] += 1

    def plant_index_result(self) -> None:
        self.find_rows(has_index=True).pop()

    def plant_latest_read(self) -> None:
        self.make_read_stale(b"LATEST", "latest")

    def plant_minlsn_read(self) -> None:
        self.make_read_stale(b"MINLSN", "minlsn")

    def plant_maxlag_read(self) -> None:
        self.make_read_stale(b"MAXLAG", "maxlag")

    def plant_monotonic_read(self) -> None:
        self.make_read_stale(b"GET", "monotonic")

    def plant_snapshot_lsn(self) -> None:
        self.copy_reply(next(self.find_indexes(b"READ", b"SNAPSHOT")))[0] += 1

    def plant_revoked_commit(self) -> None:
        self.use_revoked_right(b"COMMIT")

    def plant_revoked_read(self) -> None:
        self.use_revoked_right(b"READ")

    def plant_granted_right(self) -> None:
        for index in self.find_indexes(b"READ", b"MINLSN"):
            exchange = self.history[index]
            if exchange.credential.user and int(exchange.request[2]) == exchange.reply[0]:
                self.change_exchange(index, reply=ErrorReply("NOPERM"))

    def plant_undo_overwrite(self) -> None:
        self.find_undo()[3].append([b"delete", b"counters", b"writer0"])

    def plant_undo_omission(self) -> None:
        self.find_undo()[3].clear()

    def plant_unexpected_error(self) -> None:
        self.add_exchange(self.find_commit(), reply=ErrorReply("CORRUPT without damage"))


def main() -> int:
    gc.disable()
    history = load_history(Path(sys.argv[1]))
    baseline = HistoryCheck(history, {})
    baseline.run_checks()
    if baseline.violations:
        sys.exit(f"the unchanged history has violations: {list(baseline.violations)}")
    missed_count = 0
    for name in [name for name in vars(Planter) if name.startswith("plant_")]:
        planter = Planter(history, baseline)
        getattr(planter, name)()
        check = HistoryCheck(planter.history, {})
        check.run_checks()
        is_found = name.removeprefix("plant_") in check.violations
        missed_count += not is_found
        print("found" if is_found else "MISSED", name, *check.violations, flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
