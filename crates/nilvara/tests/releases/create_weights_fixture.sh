#!/usr/bin/env bash
# Usage: create_weights_fixture.sh RELEASED_BINARY OUTPUT.tar.xz
# Archives one node of a devnet with short epochs and segments, whose signer window has filled and has seen a stall. See
# nilvara-migration/src/boundary_table.rs.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
"$binary" devnet --nodes 3 --account-count 4 --data-directory devnet \
    --parameter={votes_per_block=64,block_interval_ms=500,delay_bound_ms=125,late_vote_heights=10,attacker_share=0.15} \
    --parameter={epoch_length=4,window_epochs=20,snapshot_interval=30} &
devnet_pid=$!
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
sleep 55
"$binary" fault --devnet devnet delay 1s
sleep 6
"$binary" fault --devnet devnet heal
sleep 35
kill "$devnet_pid"
wait

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude=peers --file "$output_file" devnet/{genesis.json,nodes/0/data}
