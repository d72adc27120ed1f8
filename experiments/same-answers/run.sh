#!/usr/bin/env bash
# run.sh FOLDER [-rooms N] [-large EVENTS] [-spell], from the root of any checkout, writes each generated
# room's reports, listings and marks to a file in FOLDER. Compare two checkouts' folders with diff -r.
# journal/pass-workers.md says what differs even between two runs of one.
set -euo pipefail
mkdir -p "$1"
folder=$(realpath "$1")
overlay=$(mktemp)
trap 'rm "$overlay"' EXIT
printf '{"Replace":{"internal/lab/truth/dump_test.go":"%s"}}' "$(realpath "$(dirname "$0")")/testdata/dump_test.go" >"$overlay"
go test -vet=off -overlay "$overlay" ./internal/lab/truth -run 'TestDump$' -count 1 -timeout 0 -dump "$folder" "${@:2}"
