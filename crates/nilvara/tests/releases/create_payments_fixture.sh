#!/usr/bin/env bash
# Usage: create_payments_fixture.sh BINARY_9b2e6f3 BINARY_c5a38ba BINARY_9d47542 OUTPUT.tar.xz
# Archives a four-node devnet that has run each of these releases, and whose account 0 has paid with each.
# See ../cli/releases.rs.
set -euo pipefail
mapfile -t paths < <(realpath "$@")
directory=$(mktemp -d) devnet_pid=
cd "$directory"
export NILVARA_STATE_DIRECTORY=$directory/state
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT

run_client() { "$binary" "$@" --key devnet/account-keys/0.key --devnet devnet; }
releases=(9b2e6f3 c5a38ba 9d47542)
for index in 0 1 2; do
    binary=${paths[index]} release=${releases[index]}
    rm -f devnet/devnet.json
    "$binary" devnet --nodes 4 --account-count 4 --data-directory devnet \
        --parameter epoch_length=1200 --parameter snapshot_interval=12 &
    devnet_pid=$!
    until run_client balance >/dev/null 2>&1; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
    recipient=$("$binary" key show devnet/account-keys/1.key)
    printf 'recipient,asset,amount,reference\n%s,USD,1,Row-%s\n' "$recipient" "$release" >rows.csv
    run_client pay rows.csv
    if [ "$index" -gt 0 ]; then
        transfer=(transfer --to "$recipient" --asset USD)
        run_client "${transfer[@]}" --amount 2 --reference "Transfer-$release" --idempotency-key "transfer-$release"
        ! run_client "${transfer[@]}" --amount 100000000000000000 --idempotency-key "rejected-$release" || exit 1
        # The quotation marks make 9d47542 pad the transaction with a second transfer.
        printf 'recipient,asset,amount,reference,idempotency_key\n%s,USD,3,"=""00%s""",row-%s\n' \
            "$recipient" "$index" "$release" >rows.csv
        run_client pay rows.csv
    fi
    kill "$devnet_pid"
    wait "$devnet_pid" || true
done

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "${paths[3]}" devnet
