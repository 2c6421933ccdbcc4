"""State that a child of `fork` must not inherit, such as a lock that another thread may hold."""

from __future__ import annotations

import os
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class ProcessLocal(Generic[T]):
    """One result of `create_value` per process.

    It compares process ids, because a server that forks from C, such as uWSGI, runs no hook of
    `os.register_at_fork`.
    """

    def __init__(self, create_value: Callable[[], T]) -> None:
        self._create_value = create_value
        self._values: dict[int, T] = {}

    def get_value(self) -> T:
        process_id = os.getpid()
        if process_id not in self._values:
            # `setdefault` is atomic, so that concurrent first calls get the same value.
            self._values.setdefault(process_id, self._create_value())
            for ancestor_id in set(self._values) - {process_id}:
                self._values.pop(ancestor_id, None)
        return self._values[process_id]
