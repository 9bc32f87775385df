from contextlib import ExitStack
from pathlib import Path

from forks import assert_not_final, connect_rival, create_fork, freeze_volume, restart_without_peers
from founded_network import fetch_json
from volumes import mount_new_volume, requires_root

from devnet import wait_until


@requires_root
def test_withdrawn_outcome_stays_withdrawn_after_a_kill_before_the_fsync(tmp_path: Path) -> None:
    with ExitStack() as stack:
        volume = tmp_path / "devnet/nodes/0"
        mount_new_volume(stack, tmp_path / "disk.image", 512 << 20, volume)
        devnet, rival, payment_path = create_fork(stack, tmp_path, True)
        freeze = stack.enter_context(ExitStack())
        freeze_volume(freeze, volume)
        connect_rival(stack, devnet, rival)
        wait_until(lambda: fetch_json(devnet.urls[0], payment_path).get("status") == "pending")
        restart_without_peers(stack, freeze, devnet, rival)
        assert_not_final(devnet.urls[0], payment_path)
