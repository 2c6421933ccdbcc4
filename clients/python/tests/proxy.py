"""A TCP proxy in front of a test's own node, which can lose or replace replies."""

import socket
import socketserver
import threading
from collections.abc import Callable
from contextlib import suppress


class Proxy(socketserver.ThreadingTCPServer):
    """Forwards connections to `target_address`.

    `intercept_request` sees each chunk that a client sends. It returns `None` to forward it, or a
    reply that the client gets instead. `is_reply_lost` sees each chunk that the node sends, and
    returns whether to close the connection instead of forwarding it.
    """

    daemon_threads = True

    def __init__(self, target_address: str) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.target_address = target_address
        self.intercept_request: Callable[[bytes], bytes | None] = lambda chunk: None
        self.is_reply_lost: Callable[[bytes], bool] = lambda chunk: False
        self.client_sockets: list[socket.socket] = []
        threading.Thread(target=self.serve_forever, args=[0.01]).start()

    def close_connections(self) -> None:
        for client_socket in self.client_sockets:
            with suppress(OSError):
                client_socket.shutdown(socket.SHUT_RDWR)

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()


class _Handler(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.server.client_sockets.append(self.request)
        host, port = self.server.target_address.split(":")
        with socket.create_connection((host, int(port))) as node, suppress(OSError):
            threading.Thread(target=self._forward_replies, args=[node], daemon=True).start()
            while chunk := self.request.recv(1 << 16):
                if (reply := self.server.intercept_request(chunk)) is None:
                    node.sendall(chunk)
                else:
                    self.request.sendall(reply)
            node.shutdown(socket.SHUT_RDWR)

    def _forward_replies(self, node: socket.socket) -> None:
        with suppress(OSError):
            while (chunk := node.recv(1 << 16)) and not self.server.is_reply_lost(chunk):
                self.request.sendall(chunk)
            self.request.shutdown(socket.SHUT_RDWR)
