#!/usr/bin/env bash
# Usage: create_fixture.sh RELEASED_BINARY OUTPUT.tar.gz
# Archives a one-node devnet with a stall, and a broker's files, as that binary leaves them after SIGKILL.
# See ../cli/releases.rs.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
start_devnet() {
    rm -f devnet/devnet.json
    "$binary" devnet --nodes 1 --account-count 4 --data-directory devnet --parameter votes_per_block=64 \
        --parameter delay_bound_ms=500 --parameter epoch_length=16 --parameter snapshot_interval=16 \
        --parameter stall_heights=40 --parameter stall_timeout_ms=20000 &
    devnet_pid=$!
    until [ -e devnet/devnet.json ]; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
}
trap 'kill "$devnet_pid" 2>/dev/null || true; rm -rf "$directory"' EXIT
start_devnet
until compgen -G 'devnet/nodes/0/data/snapshots/*.snapshot' >/dev/null; do sleep 0.2; done
# After a restart, the only signer waits 42 s, in which the chain grows by more than `stall_heights`.
kill "$devnet_pid" && wait "$devnet_pid"
start_devnet
sleep 100

run_client() { "$binary" "$@" --devnet devnet; }
recipient=$("$binary" key show devnet/account-keys/1.key)
key=(--key devnet/account-keys/0.key)
transfer=(transfer "${key[@]}" --to "$recipient" --amount 5 --asset USD)

printf 'recipient,asset,amount,reference\n%s,USD,1,INV-1\n%s,USD,2,007\n' "$recipient" "$recipient" >payments.csv
run_client pay payments.csv "${key[@]}"
echo "$recipient,USD,4,INV-3" >>payments.csv
id=$(run_client "${transfer[@]}" --transaction-file final.json --json | grep -oP '"id":"\K\w+')
run_client receipt get "$id" --output receipt.json
run_client receipt checkpoint --genesis devnet/genesis.json --epoch 1 --output checkpoint.json
run_client statement "${key[@]}" --genesis devnet/genesis.json --output statement.csv
run_client exchange offer "${key[@]}" --taker "$recipient" --pay 10 USD --receive 9 EUR --expires-in 1h --output offer.json
run_client "${transfer[@]}" --transaction-file pending.json --no-wait
kill -KILL "$(grep -oP '"pid": \K\d+' devnet/devnet.json)"

tar --create --gzip --owner=0 --group=0 --numeric-owner --exclude=devnet.json --exclude=node.log --file "$output_file" ./*
