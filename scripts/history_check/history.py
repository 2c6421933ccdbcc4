"""The record of requests and replies, and the connection that writes it."""

import hashlib
import itertools
import os
import pickle
import socket
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, NamedTuple

import hiredis

PORT = 7400
ADMIN_PASSWORD = b"password-of-the-history-check"
COMMIT_ID_RETENTION_S = 30
MAX_RECORDED_VALUE_LENGTH = 1024

Request = tuple[bytes, ...]
pack_command: Callable[[Any], bytes] = hiredis.pack_command


class ErrorReply(str):
    """A RESP error, or NO_REPLY."""

    @property
    def code(self) -> str:
        return self.split(" ", 1)[0]


NO_REPLY = ErrorReply("NOREPLY")


class Credential(NamedTuple):
    user: bytes | None
    # The id of the USER.CREATE or USER.ROTATE that has returned `secret`.
    command_id: bytes | None
    secret: bytes


ADMIN = Credential(None, None, ADMIN_PASSWORD)


class Exchange(NamedTuple):
    host: str
    connection_id: int
    credential: Credential
    send_time: float
    receive_time: float
    request: Request
    reply: Any
    # FEED.READ: the consumer's name. READ of a snapshot or a restore: its LSN and the number of
    # rows in the earlier pages.
    context: Any


def encode_words(*words: object) -> Request:
    return tuple(word if isinstance(word, bytes) else str(word).encode() for word in words)


def hash_long_values(value: Any) -> Any:
    """Replaces each string above MAX_RECORDED_VALUE_LENGTH with its hash, to bound the record."""
    if type(value) is bytes and len(value) > MAX_RECORDED_VALUE_LENGTH:
        return b"sha1:" + hashlib.sha1(value).hexdigest().encode()
    if type(value) in (list, tuple):
        return type(value)([hash_long_values(item) for item in value])
    return value


class Recorder:
    """Appends the exchanges of one process to a file in `directory`."""

    def __init__(self, directory: Path) -> None:
        self.file = (directory / f"{os.getpid()}.history").open("ab")
        self.lock = threading.Lock()

    def append_exchanges(self, exchanges: list[Exchange]) -> None:
        data = pickle.dumps(exchanges)
        with self.lock:
            self.file.write(data)
            self.file.flush()


def load_history(directory: Path) -> list[Exchange]:
    """Returns all exchanges. Those of one connection are in the order sent."""
    exchanges: list[Exchange] = []
    for path in sorted(directory.glob("*.history")):
        with path.open("rb") as file:
            while file.peek(1):
                exchanges += pickle.load(file)
    return exchanges


CONNECTION_NUMBERS = itertools.count()


class Connection:
    """Connects on demand. After a timeout or a disconnect, the open requests get NO_REPLY."""

    def __init__(
        self,
        host: str,
        recorder: Recorder | None = None,
        credential: Credential = ADMIN,
        timeout_s: float = 2.0,
    ) -> None:
        self.host, self.recorder, self.credential = host, recorder, credential
        self.timeout_s = timeout_s
        self.socket: socket.socket | None = None

    def close(self) -> None:
        if self.socket:
            self.socket.close()
        self.socket = None

    def connect(self) -> socket.socket:
        self.socket = socket.create_connection((self.host, PORT), min(self.timeout_s, 0.5))
        self.socket.settimeout(self.timeout_s)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.reader = hiredis.Reader(replyError=ErrorReply)  # type: ignore[arg-type]
        self.connection_id = os.getpid() << 32 | next(CONNECTION_NUMBERS)
        self.socket.sendall(pack_command((b"AUTH", self.credential.secret)))
        if isinstance(reply := self.read_reply(self.socket), ErrorReply):
            raise ConnectionError(reply)
        return self.socket

    def read_reply(self, stream: socket.socket) -> Any:
        while (reply := self.reader.gets()) is False:
            if not (data := stream.recv(1 << 18)):
                raise ConnectionError("the node has closed the connection")
            self.reader.feed(data)
        return reply

    def execute_pipeline(self, requests: Sequence[Request], context: Any = None) -> list[Any]:
        try:
            stream = self.socket or self.connect()
        except OSError:
            self.close()
            time.sleep(0.02)
            return [NO_REPLY] * len(requests)
        data = b"".join(map(pack_command, requests))
        send_time, results = time.monotonic(), []
        try:
            stream.sendall(data)
            for _ in requests:
                reply = self.read_reply(stream)
                results.append((time.monotonic(), reply))
        except OSError:
            self.close()
        results += [(time.monotonic(), NO_REPLY)] * (len(requests) - len(results))
        if self.recorder:
            exchanges = []
            for request, (receive_time, reply) in zip(requests, results, strict=True):
                if b"filler" in request:
                    continue
                if b"blobs" in request:
                    request, reply = hash_long_values(request), hash_long_values(reply)
                origin = self.host, self.connection_id, self.credential
                exchanges.append(
                    Exchange(*origin, send_time, receive_time, request, reply, context)
                )
            self.recorder.append_exchanges(exchanges)
        return [reply for _, reply in results]

    def execute(self, *words: object, context: Any = None) -> Any:
        return self.execute_pipeline([encode_words(*words)], context)[0]
