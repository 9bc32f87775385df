#!/usr/bin/env bash
# Usage: create_pay_fixture.sh RELEASED_BINARY OUTPUT.tar.xz
# Archives a four-node devnet, and the files that this binary has paid, cancelled and left open at SIGKILL. Each file has a
# recipient of its own. See ../cli/pay_releases.rs.
set -euo pipefail
binary=$(realpath "$1") output_file=$(realpath "$2") directory=$(mktemp -d)
cd "$directory"
export NILVARA_STATE_DIRECTORY="$directory/.state"
"$binary" devnet --nodes 4 --account-count 4 --data-directory devnet &
devnet_pid=$!
trap 'kill "$devnet_pid" 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
until [[ -e devnet/devnet.json ]]; do kill -0 "$devnet_pid" && sleep 0.2 || exit 1; done
mapfile -t node_pids < <(grep -oP '"pid": \K\d+' devnet/devnet.json)
mapfile -t urls < <(grep -oP '"api_url": "\K[^"]+' devnet/devnet.json)
key=(--key devnet/account-keys/0.key)

# Usage: write_file NAME RECIPIENT_INDEX CELLS... The file has no last line break.
write_file() {
    local name=$1 recipient=$("$binary" key show "devnet/account-keys/$2.key")
    shift 2
    { printf 'recipient,asset,amount,%s' "$columns"; printf "\n$recipient,USD,1.00,%s" "$@"; } >"$name.csv"
}
columns=reference keyed_rows=() cancelled_keyed_rows=() open_keyed_rows=()
if [[ $("$binary" pay --help) == *idempotency_key* ]]; then
    columns=reference,idempotency_key
    keyed_rows=(keyed,order-1 'Gebühr,00124' '="008",order-2') cancelled_keyed_rows=(keyed,order-3) open_keyed_rows=(keyed,order-4)
fi

write_file paid 1 "${keyed_rows[@]}" INV-1 'Zürich rent' 00123 '="007"' 'Okt 27' 12345678901234567890 2027-0001 INV-2
"$binary" pay paid.csv "${key[@]}" --devnet devnet

if [[ $("$binary" --help) == *cancel* ]]; then
    write_file cancelled 2 "${cancelled_keyed_rows[@]}" INV-3
    echo >>cancelled.csv
    "$binary" fault --devnet devnet partition 0-2 3
    "$binary" pay cancelled.csv "${key[@]}" --ignore-other-transfers --node "${urls[3]}" --timeout 1s || true
    for id in $(grep -oP '\b[0-9a-f]{80,}\b' cancelled.results.csv); do "$binary" cancel "$id" "${key[@]}" --node "${urls[0]}"; done
    "$binary" fault --devnet devnet heal
fi

write_file open 3 "${open_keyed_rows[@]}" INV-{100..119}
"$binary" pay open.csv "${key[@]}" --node "${urls[0]}"
write_file open 3 "${open_keyed_rows[@]}" INV-{100..139} "${open_keyed_rows[@]/%4/5}" && sed -i '$s/keyed/other/' open.csv
echo >>open.csv
"$binary" fault --devnet devnet delay 700ms
"$binary" pay open.csv "${key[@]}" --ignore-other-transfers --node "${urls[0]}" --timeout 2s || true
kill -KILL "${node_pids[@]}"
grep -c '"pending"' open.results.csv

tar --create --xz --owner=0 --group=0 --numeric-owner --exclude={devnet.json,node.log,peers} --file "$output_file" ./*
