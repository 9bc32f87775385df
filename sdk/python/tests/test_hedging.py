"""Hedged requests, with calls that the tests complete instead of nodes."""

import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from nilvara import Genesis, RequestError
from nilvara._http import Node
from nilvara._nodes import Failover, NodePool

TIMEOUT = 120


@pytest.fixture
def pool(genesis: Genesis, tmp_path: Path) -> NodePool:
    return NodePool(["http://127.0.0.1:1", "http://127.0.0.1:2"], genesis, 20, tmp_path)


def test_waiting_call_leaves_a_node_that_another_call_has_found_silent(pool: NodePool) -> None:
    (silent_node, next_node), is_waiting, is_finished = pool.nodes, threading.Event(), threading.Event()

    def call_node(node: Node, wait: float) -> float:
        if node is silent_node:
            is_waiting.set()
            is_finished.wait()
        return wait

    with ThreadPoolExecutor() as executor:
        try:
            waiting_call = executor.submit(Failover(pool).call_hedged, silent_node, 1, 10 * TIMEOUT, call_node)
            assert is_waiting.wait(TIMEOUT)
            submission = executor.submit(Failover(pool).call_hedged, silent_node, 1, 0, call_node)
            assert submission.result(TIMEOUT) == waiting_call.result(TIMEOUT) == (next_node, 0)
        finally:
            is_finished.set()
    assert pool.current_node is next_node


def test_refusal_of_the_next_node_leaves_the_first_request_running(pool: NodePool) -> None:
    slow_node, has_refused = pool.nodes[0], threading.Event()

    def call_node(node: Node, _: float) -> bool:
        if node is slow_node:
            return has_refused.wait(TIMEOUT)
        has_refused.set()
        raise RequestError("the node is syncing", "syncing")

    assert Failover(pool).call_hedged(slow_node, 1, 0, call_node) == (slow_node, True)
    assert pool.current_node is slow_node


def test_switch_by_another_call_leaves_the_hedge_delay_unchanged(pool: NodePool) -> None:
    """The delay would overflow if it doubled in each round."""
    (first_node, next_node), failover, is_finished = pool.nodes, Failover(pool), threading.Event()

    def call_node(node: Node, wait: float) -> float:
        if node is first_node:
            pool.switch_node(first_node)
            is_finished.wait()
        return wait

    try:
        for _ in range(40):
            pool.current_node = first_node
            assert failover.call_hedged(first_node, 1, TIMEOUT, call_node) == (next_node, 0)
    finally:
        is_finished.set()
