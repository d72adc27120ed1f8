#!/usr/bin/env bash
# Runs faultcheck and a load against four nodes, each in a network namespace of
# its own, while they fail in turn. It needs root, iproute2 and nftables:
#
#   go build -o bin/ ./cmd/splitpoint ./tools/faultcheck
#   tools/faultcheck/namespaces.sh RESULTS --rate 1000000
#
# RESULTS is a new folder, and the flags are those of `splitpoint bench load`.
# With RETENTION=2h a period ends each minute, so the nodes merge amid the faults.
# The data goes under $TMPDIR. It exits 1 if a promise was broken.
set -euo pipefail
seconds=${SECONDS_OF_LOAD:-300} spools=${SPOOLS:-/dev/shm} # real servers don't share the nodes' disk
spell=12                                                   # a fault outlasts the 10 s that capture may lag
nodes="1 2 3 4" clients=9 spare=5                          # a host's number is the last byte of its address

bin=${BIN:-$(dirname "$0")/../../bin} out=${1:?usage: $0 RESULTS [flags of bench load]}
splitpoint=$bin/splitpoint net=faultcheck$$
mkdir -m 700 "$out"
dir=$(mktemp -d -t faultcheck-XXXXXX)
spools=$(mktemp -d -p "$spools" faultcheck-XXXXXX)

clean_up() {
	for host in $nodes $spare $clients switch; do
		ip netns pids "$net-$host" | xargs -r kill -KILL || true
		ip netns delete "$net-$host" || true
	done 2>/dev/null
	wait
	rm -rf "$dir" "$spools"
}
trap clean_up EXIT

address() { echo "192.0.2.$1"; }
on() { ip netns exec "$net-$1" "${@:2}"; }
stamp() { while IFS= read -r line; do echo "$EPOCHREALTIME $line"; done; }
note() { echo "$EPOCHREALTIME $*" >>"$out/notes"; }
phase() { echo "$EPOCHREALTIME $*" >>"$out/phases"; }
admin() { on $clients "$splitpoint" "$@" --cluster "$dir/admin.json"; }

# The hosts hang on one bridge, which has no link to the machine's own network.
build_network() {
	ip netns add "$net-switch"
	on switch ip link add bridge0 up type bridge
	for host in $nodes $spare $clients; do
		ip netns add "$net-$host"
		on switch ip link add "port$host" master bridge0 up type veth peer name eth0 netns "$net-$host"
		on "$host" ip address add "$(address "$host")/24" dev eth0
		on "$host" ip link set eth0 up
		on "$host" ip link set lo up
		on "$host" nft 'add table ip faults; add chain ip faults cuts { type filter hook input priority 0; }'
	done
}

# drop FROM TO loses packets on arrival, so that the sender is told nothing.
drop() { for to in $2; do for from in $1; do on "$to" nft add rule ip faults cuts ip saddr "$(address "$from")" drop; done; done; }
part() { drop "$1" "$2"; drop "$2" "$1"; }
heal() { for host in $nodes $spare $clients; do on "$host" nft flush chain ip faults cuts; done; }

start() {
	for node; do
		: >"$dir/said-$node"
		on "${moved[node]:-$node}" "$splitpoint" node --dir "$dir/n$node" 2>>"$out/node-$node.log" >"$dir/said-$node" &
	done
}
signal() { for node in "${@:2}"; do kill "-$1" "$(cat "$dir/n$node/pid")"; done; }
crash() {
	signal KILL "$@"
	for node; do while [ -n "$(ip netns pids "$net-${moved[node]:-$node}")" ]; do sleep 0.05; done; done
}
wipe() { rm -rf "$dir/n$1/data"; }

# A node counts as faulty until it is ready, and the next fault waits until the cluster is whole.
await_ready() {
	local since=$SECONDS
	for node; do
		until grep -q ^ready "$dir/said-$node"; do
			((SECONDS - since < 180)) || { echo "node $node is not ready after 3 minutes" >&2 && exit 1; }
			sleep 0.1
		done
		note "node $node is ready, with $(du -sm "$dir/n$node/data" 2>/dev/null | cut -f1) MB"
	done
}
await_whole() { admin status --wait --timeout 3m >"$out/status"; note whole; }

# cut_off NAME COMMAND... holds a fault of the network for a spell.
cut_off() { phase "$1"; "${@:2}"; sleep $spell; heal; await_whole; }

# shellcheck disable=SC2086 # $nodes is a list
fail_in_turn() {
	phase paused while its disk is copied
	signal STOP 3; cp -a "$dir/n3/data" "$dir/old"; signal CONT 3; await_whole
	phase empty disk
	crash 1; wipe 1; start 1; await_ready 1; await_whole
	phase outage: all killed, and one disk emptied
	crash $nodes; wipe 2; start $nodes; await_ready 1 3 4
	phase one still refilling
	await_ready 2; await_whole
	phase old disk
	crash 3; wipe 3; mv "$dir/old" "$dir/n3/data"; start 3; await_ready 3; await_whole
	phase lost for good
	crash 4; rm -r "$dir/n4"; sleep $spell
	phase replaced
	moved[4]=$spare
	admin admin replace "n4=$(address $spare):7400" >/dev/null; start 4; await_ready 4; await_whole
	phase killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase paused
	signal STOP 2; sleep $spell; signal CONT 2; await_whole
	cut_off "cut off from the other nodes" part 1 "2 3 $spare"
	cut_off "cut off from the recorders" part 2 $clients
	cut_off "heard by nobody" drop 3 "1 2 $spare $clients"
	cut_off "hears nobody" drop "2 3 $spare $clients" 1
	phase outage: recorders cut off from all
	part $clients "1 2 3 $spare"; sleep $spell; heal; sleep 3
	phase catching up
	await_whole
	phase outage: one paused while another restarts
	crash 1; sleep 3; start 1; signal STOP 2; sleep $spell; signal CONT 2; await_ready 1; sleep 3
	phase catching up
	await_whole
	phase killed until the end
	crash 3
}

declare -a moved members
build_network
for node in $nodes; do members+=("n$node=$(address "$node"):7400"); done
"$splitpoint" init --dir "$dir" --retention "${RETENTION:-7d}" "${members[@]}" >/dev/null
cp "$dir/cluster.json" "$dir/first.json" # admin refreshes the other, and real clients keep the old one
# shellcheck disable=SC2086
start $nodes; await_ready $nodes
on $clients "$splitpoint" sweeper --cluster "$dir/sweeper.json" >"$out/sweeper.log" 2>&1 &

on $clients "$splitpoint" bench load --cluster "$dir/first.json" --spools "$spools" --duration "${seconds}s" "${@:2}" 2>&1 | stamp >"$out/load" &
load=$!
until grep -qs ' 5 s .* saved' "$out/load"; do kill -0 $load && sleep 0.2 || exit 2; done
TMPDIR=$spools on $clients "$bin/faultcheck" run --program "$splitpoint" --cluster "$dir/first.json" --every 1s --duration "${seconds}s" "$out/log.gz" &
probe=$!
sleep 10
fail_in_turn

broken=0
kill -0 $probe && ! grep -q 'read back' "$out/load" || { echo "the load ended before the last fault: raise SECONDS_OF_LOAD" >&2; broken=1; }
wait $load || broken=1
wait $probe && "$bin/faultcheck" judge --phases "$out/phases" --load "$out/load" "$out/log.gz" | tee "$out/judgement" || broken=1
tail -n 12 "$out/load" | cut -d ' ' -f 2-
exit $broken
