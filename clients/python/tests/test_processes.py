"""The client in a process that forks, or whose signal handlers raise exceptions."""

import ctypes
import itertools
import os
import signal
import sys
import threading
from collections.abc import Callable
from contextlib import suppress

import pytest
from conftest import Shipment
from proxy import Proxy

from waybill import Client, Transaction
from waybill.transport import run_in_thread

TIMEOUT_S = 60
"""Only bounds a hung child."""


def run_with_hook(call: Callable, modules: set[str], event_index: int, hook: Callable) -> bool:
    """Runs `hook` when the C function at `event_index` of those that `modules` call has returned.

    The interpreter runs signal handlers and switches threads there. Returns whether `hook` ran.
    """
    event_indexes = itertools.count()

    def handle_event(frame, event, _) -> None:
        is_selected = event == "c_return" and frame.f_globals["__name__"] in modules
        if is_selected and next(event_indexes) == event_index:
            hook()

    sys.setprofile(handle_event)
    try:
        call()
    finally:
        sys.setprofile(None)
    return next(event_indexes) > event_index


def run_in_child(fork: Callable[[], int], call: Callable) -> int:
    """Returns the wait status of a child that runs `call`."""
    if (child_pid := fork()) == 0:
        exit_status = 1
        try:
            signal.alarm(TIMEOUT_S)
            call()
            exit_status = 0
        finally:
            os._exit(exit_status)
    return os.waitpid(child_pid, 0)[1]


def test_child_of_a_fork_from_c_opens_its_own_connection(cluster, shipments):
    def use_client_in_both_processes() -> None:
        client = Client(proxy.address)
        # The interpreter does not survive such a fork while other threads run.
        while len(os.listdir("/proc/self/task")) > 1:
            os.sched_yield()
        assert run_in_child(ctypes.PyDLL(None).fork, lambda: client.get(shipments, "child")) == 0
        client.get(shipments, "parent")

    def intercept_request(chunk: bytes) -> None:
        if b"READ" in chunk or not handler_threads:
            handler_threads.append(threading.current_thread())

    handler_threads = []
    with Proxy(cluster.addresses[0]) as proxy:
        proxy.intercept_request = intercept_request
        assert run_in_child(os.fork, use_client_in_both_processes) == 0
    parent_thread, child_thread, *_ = handler_threads
    assert child_thread is not parent_thread


def test_child_commits_whatever_lock_another_thread_held_at_the_fork(client, shipments):
    commit_ids, statuses = (f"{shipments.name}-{index}" for index in itertools.count()), []

    def commit_deletion() -> None:
        client.commit(Transaction().delete(shipments, "a"), next(commit_ids))

    def fork_on_another_thread() -> None:
        thread = threading.Thread(
            target=lambda: statuses.append(run_in_child(os.fork, commit_deletion))
        )
        thread.start()
        thread.join()

    modules = {"waybill.commits", "waybill.session", "waybill.monitor"}
    for event_index in itertools.count():
        if not run_with_hook(commit_deletion, modules, event_index, fork_on_another_thread):
            break
        assert statuses[-1] == 0
    assert statuses


@pytest.mark.parametrize("exception_class", [TimeoutError, KeyboardInterrupt])
def test_exception_of_a_signal_handler_ends_only_its_call(cluster, shipments, exception_class):
    def raise_exception() -> None:
        raise exception_class("the deadline has expired")

    modules = {"waybill.connection", "waybill.exchange"}
    with Client(cluster.addresses[0]) as client:
        client.commit(Transaction().put(shipments, "a", Shipment()).put(shipments, "b", Shipment()))
        for event_index in itertools.count():
            assert client.get(shipments, "b").key == b"b"
            with suppress(exception_class):
                has_raised = run_with_hook(
                    lambda: client.get(shipments, "a"), modules, event_index, raise_exception
                )
                assert not has_raised, "the client suppressed the exception"
                break
    assert event_index > 0


def test_exception_of_a_signal_handler_is_no_failure_to_start_a_thread(monkeypatch):
    def raise_exception(_) -> None:
        raise RuntimeError("the deadline has expired")

    with monkeypatch.context() as patch:
        patch.setattr(threading.Thread, "start", raise_exception)
        with pytest.raises(RuntimeError, match="deadline"):
            run_in_thread(int)
