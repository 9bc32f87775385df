"""Clients in forked processes, in threads, and behind a URL whose answers change."""

import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

from devnet import Devnet, create_address
from nilvara import Client, RequestError, Transfer, Wallet
from nilvara._history import scan_lane
from nilvara._nodes import Node

# Prints the local port of a request in the child, and then in the parent.
FORK_SCRIPT = """
import os, sys
from nilvara import Client
client = Client(sys.argv[1])
if os.fork():
    os.wait()
response = client.pool.nodes[0]._send_request("status", None)
print(response.connection.sock.getsockname()[1])
"""
# Forks while another thread reads the record of a killed process, and prints the child's wait status.
FORK_DURING_READ_SCRIPT = """
import io, os, pathlib, signal, sys, threading
# Registered first, so that it ends a child that deadlocks in the SDK's handlers.
os.register_at_fork(after_in_child=lambda: signal.alarm(20))
from nilvara._journal import PaymentJournal
is_reading, has_forked = threading.Event(), threading.Event()
class SlowFile(io.FileIO):
    def readall(self):
        is_reading.set()
        has_forked.wait()
        return super().readall()
    read = readall
def open_slow_file(path, mode, buffering=-1):
    return io.BufferedRandom(SlowFile(path, mode)) if buffering else SlowFile(path, mode)
directory = pathlib.Path(sys.argv[1], "returned-v1")
directory.mkdir()
(directory / "returned-0").write_text("record")
pathlib.Path.open = open_slow_file
threading.Thread(target=list, args=[PaymentJournal(sys.argv[1], None)._open_abandoned_records("")]).start()
is_reading.wait()
if not os.fork():
    os._exit(0)
has_forked.set()
print(os.wait()[1])
"""
PROCESS_SCRIPT = """
import multiprocessing, sys
from nilvara import Client, SecretKey, Transfer, Wallet
def send_payment(lane):
    wallet = Wallet(Client(sys.argv[1]), SecretKey.from_file(sys.argv[2]), lane)
    wallet.send_transfer(Transfer(sys.argv[3], "USD", 1))
send_payment(160)
multiprocessing.get_context("fork").Process(target=send_payment, args=[161]).start()
"""
UNJOINED_THREAD_SCRIPT = """
import multiprocessing, os, signal, sys, threading
from nilvara import Client, SecretKey, Transfer, Wallet
has_paid = threading.Event()
def send_payment():
    Wallet(Client(sys.argv[1]), SecretKey.from_file(sys.argv[2]), 162).send_transfer(Transfer(sys.argv[3], "USD", 1))
    has_paid.set()
    threading.main_thread().join()
    os.kill(os.getpid(), signal.SIGKILL)
def run_worker():
    threading.Thread(target=send_payment).start()
    has_paid.wait(180)
multiprocessing.get_context("fork").Process(target=run_worker).start()
"""
WORKER_EXIT_SCRIPT = """
import concurrent.futures, multiprocessing, os, signal, sys, threading, time
from nilvara import Client, SecretKey, Transfer, Wallet
context = multiprocessing.get_context("fork")
executor, queue = concurrent.futures.ThreadPoolExecutor(), context.Queue()
def send_payment(lane):
    wallet = Wallet(Client(sys.argv[1]), SecretKey.from_file(sys.argv[2]), lane)
    wallet.send_transfer(Transfer(sys.argv[3], "USD", 1))
def kill_process():
    os.kill(os.getpid(), signal.SIGKILL)
class UnsentResult:
    def __reduce__(self):
        while queue._jointhread.still_active():
            time.sleep(0.01)
        kill_process()
def exit_with_open_executor():
    executor.submit(send_payment, 163).result()
def exit_beside_thread():
    send_payment(164)
    threading.Thread(target=threading.main_thread().join).start()
def join_threads():
    threading.main_thread().join()
    for thread in threading.enumerate():
        if thread is not threading.current_thread() and not thread.daemon:
            thread.join(60)
            assert not thread.is_alive()
def exit_beside_joining_thread():
    send_payment(167)
    threading.Thread(target=join_threads).start()
def kill_beside_thread():
    send_payment(165)
    threading.Thread(target=lambda: (threading.main_thread().join(), kill_process())).start()
def kill_during_queue_flush():
    send_payment(166)
    queue.put(UnsentResult())
context.Process(target=globals()[sys.argv[4]]).start()
"""
WORKER_SCRIPT = """
import sys, threading
from nilvara import Client
def read_balances():
    threading.main_thread().join()
    print(Client(sys.argv[2:]).get_balances(sys.argv[1])["USD"] > 0)
threading.Thread(target=read_balances).start()
"""


def run_script(script: str, *arguments: str) -> str:
    return subprocess.run([sys.executable, "-c", script, *arguments], stdout=subprocess.PIPE, text=True).stdout


def test_forked_process_opens_its_own_connection(devnet: Devnet) -> None:
    child_port, parent_port = run_script(FORK_SCRIPT, devnet.urls[0]).split()
    assert child_port != parent_port


def test_fork_during_the_read_of_a_record_does_not_deadlock_the_child(tmp_path: Path) -> None:
    assert run_script(FORK_DURING_READ_SCRIPT, str(tmp_path)) == "0\n"


def test_worker_thread_outlives_the_main_thread(devnet: Devnet) -> None:
    assert run_script(WORKER_SCRIPT, devnet.keys[0].address, *devnet.urls) == "True\n"


def test_response_to_another_request_is_refused(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    client, address, other_address = Client(devnet.urls[0]), devnet.keys[1].address, create_address()
    Wallet(client, devnet.keys[1], 121).send_transfer(Transfer(other_address, "USD", 1))
    send_request = Node._send_request

    def misroute_request(node: Node, path: str, *arguments: Any, **options: Any) -> Any:
        return send_request(node, path.replace(other_address, address), *arguments, **options)

    monkeypatch.setattr(Node, "_send_request", misroute_request)
    with pytest.raises(RequestError, match="does not match"):
        client.get_balances(other_address)
    with pytest.raises(RequestError, match="incomplete"):
        list(scan_lane(client.pool, other_address, 121, range(1), 1))


def test_url_that_starts_to_serve_another_network_is_refused(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    client, send_request = Client(devnet.urls[0]), Node._send_request
    client.get_balances(devnet.keys[0].address)

    def replace_network_id(*arguments: Any, **options: Any) -> Any:
        response = send_request(*arguments, **options)
        response.headers["nilvara-network-id"] = "0" * 64
        return response

    monkeypatch.setattr(Node, "_send_request", replace_network_id)
    with pytest.raises(RequestError, match="serves network"):
        client.get_balances(devnet.keys[0].address)


def test_calls_wait_together_and_sign_nothing_after_their_timeout(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    wallet, barrier = Wallet(devnet.client, devnet.keys[1], 122), threading.Barrier(3, timeout=60)
    monkeypatch.setattr("nilvara.wallet.compute_expiry_height", lambda *_: barrier.wait())
    monkeypatch.setattr("nilvara.wallet.MIN_PREPARATION_TIMEOUT", 0, raising=False)
    with ThreadPoolExecutor(3) as executor:
        transfers = [Transfer(create_address(), "USD", 1) for _ in range(3)]
        calls = [executor.submit(wallet.send_transfer, transfer, timeout=0) for transfer in transfers]
    for call in calls:
        with pytest.raises(RequestError, match="timeout has passed"):
            call.result()


def test_worker_process_exits_without_a_record_or_a_traceback(devnet: Devnet, tmp_path: Path) -> None:
    arguments = [devnet.urls[0], devnet.key_files[1], recipient := create_address()]
    command = [sys.executable, "-W", "ignore::DeprecationWarning", "-c", PROCESS_SCRIPT, *arguments]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert (result.stderr, list(tmp_path.glob("returned-v1/*"))) == ("", [])
    assert Client(devnet.urls[0]).get_balances(recipient)["USD"] == 2


def test_record_of_a_thread_outlasts_the_target_of_its_worker_process(devnet: Devnet, tmp_path: Path) -> None:
    arguments = [devnet.urls[0], devnet.key_files[1], create_address()]
    subprocess.run([sys.executable, "-c", UNJOINED_THREAD_SCRIPT, *arguments], check=True)
    assert len(list(tmp_path.glob("returned-v1/*"))) == 1


@pytest.mark.parametrize(
    ("target", "expected_record_count"),
    [
        ("exit_with_open_executor", 0),
        ("exit_beside_thread", 0),
        ("kill_beside_thread", 1),
        ("kill_during_queue_flush", 1),
    ],
)
def test_record_stays_only_if_the_worker_process_is_killed_during_its_exit(
    devnet: Devnet, tmp_path: Path, target: str, expected_record_count: int
) -> None:
    recipient = create_address()
    command = [sys.executable, "-c", WORKER_EXIT_SCRIPT, devnet.urls[0], devnet.key_files[1], recipient, target]
    result = subprocess.run(command, capture_output=True, text=True, check=True)
    assert (result.stderr, len(list(tmp_path.glob("returned-v1/*")))) == ("", expected_record_count)
    assert Client(devnet.urls[0]).get_balances(recipient)["USD"] == 1


def test_worker_process_exits_although_one_of_its_threads_joins_all_others(devnet: Devnet) -> None:
    arguments = [devnet.urls[0], devnet.key_files[1], create_address(), "exit_beside_joining_thread"]
    result = subprocess.run([sys.executable, "-c", WORKER_EXIT_SCRIPT, *arguments], capture_output=True, check=True)
    assert result.stderr == b""
