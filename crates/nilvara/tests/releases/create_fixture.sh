#!/usr/bin/env bash
# Usage: create_fixture.sh RELEASED_BINARY OUTPUT.tar.xz
# Archives a four-node devnet and a broker's files, as that binary leaves them after SIGKILL. Node 3 is still in the
# previous epoch, and the commits of the others are in transit. See ../cli/releases.rs.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
"$binary" devnet --nodes 4 --account-count 4 --data-directory devnet \
    --parameter epoch_length=16 --parameter snapshot_interval=12 &
devnet_pid=$!
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until compgen -G 'devnet/nodes/3/data/snapshots/*.snapshot' >/dev/null; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
mapfile -t node_pids < <(grep -oP '"pid": \K\d+' devnet/devnet.json)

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
kill -KILL "${node_pids[3]}"
sleep 12
run_client "${transfer[@]}" --transaction-file last.json --json >last-outcome.json
"$binary" fault --devnet devnet delay 1500ms
sleep 4
kill -KILL "${node_pids[@]:1:2}"
run_client "${transfer[@]}" --transaction-file pending.json --no-wait
kill -KILL "${node_pids[0]}"

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "$output_file" ./*
