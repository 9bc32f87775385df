#!/usr/bin/env bash
# Usage: create_retired_fixture.sh C5A38BA_BINARY OUTPUT.tar.xz
# Archives a two-node devnet. Node 0 has retired in its original data directory, and node 1 in a complete copy.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
"$binary" devnet --nodes 2 --account-count 2 --data-directory devnet &
devnet_pid=$!
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until "$binary" status --devnet devnet --json 2>/dev/null | grep -q '"final_height":[1-9]'; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
kill "$devnet_pid" && wait

mv devnet/nodes/1/data original && cp --recursive original devnet/nodes/1/data && rm --recursive original
for index in 0 1; do
    "$binary" successor retire --config devnet/nodes/$index/node.toml --output $index.report
done
tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "$output_file" devnet
