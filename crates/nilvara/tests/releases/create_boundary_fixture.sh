#!/usr/bin/env bash
# Usage: create_boundary_fixture.sh RELEASED_BINARY OUTPUT.tar.xz
# Archives a four-node devnet that got SIGKILL while its commits on an epoch boundary were in transit. The test in
# ../cli/releases.rs checks that state; repeat the script if it has missed it.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d) epoch_length=8
cd "$directory"
"$binary" devnet --nodes 4 --account-count 4 --data-directory devnet \
    --parameter epoch_length=$epoch_length --parameter snapshot_interval=7 &
devnet_pid=$!
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until compgen -G 'devnet/nodes/3/data/snapshots/*.snapshot' >/dev/null; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
mapfile -t node_pids < <(grep -oP '"pid": \K\d+' devnet/devnet.json)
mapfile -t urls < <(grep -oP '"api_url": "\K[^"]+' devnet/devnet.json)
read_epochs() { curl -s "${urls[@]/%//v1/consensus}" | grep -oP "\"$1\":\K\d+" | awk "{print int(\$1 / $epoch_length)}" | sort -n; }

"$binary" fault --devnet devnet delay 1500ms
until (($(read_epochs root_height | head -1) > $(read_epochs final_height | tail -1))); do sleep 0.05; done
sleep 0.2
kill -KILL "${node_pids[@]}"

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "$output_file" ./*
