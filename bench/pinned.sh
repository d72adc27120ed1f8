#!/usr/bin/env bash
# Runs one load against splitpoint or the peer, with each server on cores of its
# own and everything else on the rest. Needs Linux, and the two programs:
#
#   go build -o bin/ ./cmd/splitpoint && (cd bench/peer && go build -o ../../bin/ .)
#   bench/pinned.sh splitpoint --rate 1250000 --duration 1m
#   bench/pinned.sh peer --rate 1250000 --duration 1m
#
# The flags are those of `splitpoint bench load`. The data goes under $TMPDIR.
set -euo pipefail
nodes=${NODES:-3} cores=${CORES:-4} sweepers=${SWEEPERS:-1} retention=${RETENTION:-168h}
pool=${POOL:-$((nodes * cores))} # the servers' cores; they share them if there are too few
spools=${SPOOLS:-/dev/shm} # real servers don't share the nodes' disk

bin=$(dirname "$0")/../bin
rest=$pool-$(($(nproc) - 1))
dir=$(mktemp -d -t pinned-XXXXXX)
servers=()

stop() {
	if ((${#servers[@]})); then kill "${servers[@]}" && wait; fi
	servers=()
}
trap 'stop; rm -rf "$dir"' EXIT

# serve CORES COMMAND... starts a server.
serve() {
	taskset -c "$@" >>"$dir/log" 2>&1 &
	servers+=($!)
}

cores_of() { echo $(($1 * cores % pool))-$(($1 * cores % pool + cores - 1)); }

addresses() { seq -s, -f 127.0.0.1:%g "$1" $(($1 + nodes - 1)); }

case ${1:-} in
splitpoint)
	members=()
	for ((i = 0; i < nodes; i++)); do members+=("node-$((i + 1))=127.0.0.1:$((17400 + i))"); done
	"$bin/splitpoint" init --dir "$dir/c" --retention "$retention" "${members[@]}" >/dev/null
	for ((i = 0; i < nodes; i++)); do
		serve "$(cores_of $i)" "$bin/splitpoint" node --dir "$dir/c/node-$((i + 1))"
	done
	"$bin/splitpoint" status --cluster "$dir/c/cluster.json" --wait --timeout 1m >/dev/null
	for ((i = 1; i <= sweepers; i++)); do
		mkdir "$dir/c/sweeper-$i"
		serve "$rest" "$bin/splitpoint" sweeper --cluster "$dir/c/sweeper.json" --dir "$dir/c/sweeper-$i"
	done
	taskset -c "$rest" "$bin/splitpoint" bench load --cluster "$dir/c/cluster.json" --spools "$spools" "${@:2}" | tee "$dir/figures"
	# A running node's write-ahead log would outweigh a short run's records.
	stop
	records=$(awk '/^  read back/ { print $3 }' "$dir/figures")
	du -cb "$dir"/c/node-*/data | awk -v copies=$((3 * records)) \
		'END { printf "  %-38s %.1f bytes a record a copy\n", "stored, once stopped", $1 / copies }'
	;;
peer)
	for ((i = 0; i < nodes; i++)); do
		serve "$(cores_of $i)" "$bin/peer" server --dir "$dir/c" --index $i --servers "$(addresses 17400)" --routes "$(addresses 17500)"
	done
	taskset -c "$rest" "$bin/peer" --dir "$dir/c" --servers "$(addresses 17400)" "${@:2}"
	;;
*)
	echo "usage: $0 splitpoint|peer [flags of bench load]" >&2
	exit 2
	;;
esac
