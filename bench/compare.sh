#!/usr/bin/env bash
# Builds splitpoint and the peer, and offers both the same traffic in turn. --help lists the flags.
#
#   bench/compare.sh --rate 1250000 --ahead 1m --node-cores 0-3/4-7/8-11 --load-cores 12-31
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
go build -C "$root" -o "$root/bin/" ./cmd/splitpoint-lab
go build -C "$root/bench/peer" -o "$root/bin/" .
exec "$root/bin/peer" compare --program "$root/bin/splitpoint-lab" "$@"
