"""Clients in forked processes, in threads, and behind a URL whose answers change."""

import subprocess
import sys
import threading
from typing import Any

import pytest

from devnet import Devnet, create_address
from nilvara import Client, RequestError, Transfer, Wallet
from nilvara._http import Node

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
# Forks while the parent has payments in flight. Each process then prints whether its keyed call succeeded.
FORK_DURING_PAYMENT_SCRIPT = """
import os, signal, sys, threading
from nilvara import Client, SecretKey, Transfer, Wallet
wallet, transfer = Wallet(Client(sys.argv[1]), SecretKey.from_file(sys.argv[2])), Transfer(sys.argv[3], "USD", 1)
is_pending = threading.Event()
thread = threading.Thread(target=lambda: wallet.send_transfer(transfer, on_status=lambda _: is_pending.set()))
thread.start()
is_pending.wait()
future = wallet.start_transfer(transfer, idempotency_key=sys.argv[3])
with wallet._engine._lock:
    child_pid = os.fork()
if not child_pid:
    signal.alarm(120)
    print(wallet.send_transfer(transfer, idempotency_key=sys.argv[3]).is_final, flush=True)
    os._exit(0)
os.wait()
thread.join()
print(future.result().is_final)
"""
# Interrupts one keyed payment at several stages, and then completes it.
CTRL_C_SCRIPT = """
import signal, sys, time
from nilvara import Client, SecretKey, Transfer, Wallet
signal.signal(signal.SIGALRM, signal.default_int_handler)
# Python discards an interrupt that arrives in a finalizer, and reports it to this hook.
discarded_errors = []
sys.unraisablehook = discarded_errors.append
wallet, transfer = Wallet(Client(sys.argv[1]), SecretKey.from_file(sys.argv[2])), Transfer(sys.argv[3], "USD", 1)
for exponent in range(14):
    discarded_errors.clear()
    try:
        signal.setitimer(signal.ITIMER_REAL, 1e-5 * 2**exponent)
        wallet.send_transfer(transfer, idempotency_key=sys.argv[3])
        for _ in range(100):
            time.sleep(0.01)
        is_discarded = any(error.exc_type is KeyboardInterrupt for error in discarded_errors)
        assert is_discarded, f"the SDK has suppressed the KeyboardInterrupt at exponent {exponent}"
    except KeyboardInterrupt:
        pass
print(wallet.send_transfer(transfer, idempotency_key=sys.argv[3]).is_final)
"""
WORKER_SCRIPT = """
import sys, threading
from nilvara import Client, SecretKey, Transfer, Wallet
def send_payment():
    threading.main_thread().join()
    client = Client(sys.argv[3:])
    Wallet(client, SecretKey.from_file(sys.argv[1])).send_transfer(Transfer(sys.argv[2], "USD", 1))
    print(client.get_balances(sys.argv[2])["USD"] == 1)
threading.Thread(target=send_payment).start()
"""


def run_script(script: str, *arguments: str) -> str:
    return subprocess.run([sys.executable, "-c", script, *arguments], stdout=subprocess.PIPE, text=True).stdout


def test_forked_process_opens_its_own_connection(devnet: Devnet) -> None:
    child_port, parent_port = run_script(FORK_SCRIPT, devnet.urls[0]).split()
    assert child_port != parent_port


@pytest.mark.parametrize(
    ("script", "expected_output", "expected_balance"),
    [(FORK_DURING_PAYMENT_SCRIPT, "True\nTrue\n", 2), (CTRL_C_SCRIPT, "True\n", 1)],
    ids=["fork", "ctrl_c"],
)
def test_fork_and_ctrl_c_repeat_no_payment(
    devnet: Devnet, script: str, expected_output: str, expected_balance: int
) -> None:
    recipient = create_address()
    assert run_script(script, devnet.urls[0], str(devnet.key_files[1]), recipient) == expected_output
    assert devnet.client.get_balances(recipient)["USD"] == expected_balance


def test_ctrl_c_during_the_start_of_a_thread_ends_the_call(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    def interrupt_start(thread: threading.Thread) -> None:
        """Fails like the `Event.wait` in `Thread.start`, if the interrupt precedes the reacquisition of its lock."""
        monkeypatch.undo()
        with (lock := threading.Lock()):
            lock.release()
            raise KeyboardInterrupt

    wallet = Wallet(Client(devnet.urls[0]), devnet.keys[1])
    monkeypatch.setattr(threading.Thread, "start", interrupt_start)
    with pytest.raises(KeyboardInterrupt):
        wallet.send_transfer(Transfer(create_address(), "USD", 1), idempotency_key="interrupted start")


def test_worker_thread_outlives_the_main_thread(devnet: Devnet) -> None:
    assert run_script(WORKER_SCRIPT, str(devnet.key_files[1]), create_address(), *devnet.urls) == "True\n"


def test_response_to_another_request_is_refused(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    client, address, other_address = Client(devnet.urls[0]), devnet.keys[1].address, create_address()
    send_request = Node._send_request

    def misroute_request(node: Node, path: str, *arguments: Any, **options: Any) -> Any:
        return send_request(node, path.replace(other_address, address), *arguments, **options)

    monkeypatch.setattr(Node, "_send_request", misroute_request)
    with pytest.raises(RequestError, match="does not match"):
        client.get_balances(other_address)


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
