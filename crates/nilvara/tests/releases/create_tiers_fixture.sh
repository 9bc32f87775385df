#!/usr/bin/env bash
# Usage: create_tiers_fixture.sh BINARY_1e56fed8 OUTPUT.tar.xz
# Archives a four-node devnet whose logs no longer have the block of a keyed payment. Node 1 serves the payer, node 2 has
# pruned the block, and the others have it in a pack. See ../cli/releases.rs.
set -euo pipefail
binary=$(realpath "$1") output=$(realpath "$2") directory=$(mktemp -d) devnet_pid=
cd "$directory"
export NILVARA_STATE_DIRECTORY=$directory/state
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

run_client() { "$binary" "$@" --key devnet/account-keys/0.key --devnet devnet; }
start_devnet() {
    rm -f devnet/devnet.json
    "$binary" devnet --nodes 4 --account-count 4 --data-directory devnet --parameter epoch_length=16 \
        --parameter snapshot_interval=12 --set storage.segment_bytes=32768 --set storage.certificate_heights=4 &
    devnet_pid=$!
    until run_client balance >/dev/null 2>&1; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
}
stop_devnet() { kill "$devnet_pid" && wait "$devnet_pid" || true; }
add_setting() { sed -i "/^\[storage\]/a $2" "devnet/nodes/$1/node.toml"; }

start_devnet
stop_devnet
"$binary" key show devnet/account-keys/0.key >devnet/served.txt
for node in 0 1 3; do add_setting "$node" 'recent_bytes = 0'; done
add_setting 1 'served_accounts_file = "../../served.txt"'
add_setting 2 'retained_heights = 8'
start_devnet
run_client transfer --to "$("$binary" key show devnet/account-keys/1.key)" --asset USD --amount 2 --idempotency-key old --json >payment.json
height=$(grep -oP '"height": *\K\d+' payment.json | head -1)
for node in 0 1 2 3; do
    until (($(basename "$(ls devnet/nodes/$node/data/log/*.heights | head -1)" .heights | sed 's/.*-0*//') > height)); do sleep 1; done
done
run_client statement --to-height "$height" --output statement.csv
stop_devnet

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "$output" devnet payment.json statement.csv
