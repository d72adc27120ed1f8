#!/usr/bin/env bash
# Runs faultcheck and a load against nodes, each in a network namespace of
# its own, while they fail. It needs root, iproute2, nftables and curl:
#
#   go build -o bin/ ./cmd/splitpoint-lab ./tools/faultcheck
#   tools/faultcheck/namespaces.sh RESULTS --rate 1000000
#
# RESULTS is a new folder, and the flags are those of `splitpoint-lab bench load`.
# SCHEDULE names a file in schedules/.
# With RETENTION=2h a period ends each minute, so the nodes merge amid the faults.
# NODE_CORES gives them cores of their own, so that their recovery doesn't starve the load.
# The data goes under $TMPDIR. It exits 1 if a promise was broken.
# shellcheck disable=SC2034,SC2329 # the schedules use them
set -euo pipefail
# Any mount namespace that others made meanwhile would keep a disk mounted through its power cut.
[ -n "${OWN_MOUNTS-}" ] || OWN_MOUNTS=true exec unshare --mount "$0" "$@"
spools=${SPOOLS:-/dev/shm} # real servers don't share the nodes' disk
spell=12                   # a fault outlasts the 10 s that capture may lag
clients=9 spare=8          # a host's number is the last byte of its address

# A schedule sets nodes, seconds and fail_in_turn, and may change these.
retention=${RETENTION:-7d} own_disks=false sweeper_flags=() probe_flags=() probe_after=0
must_rise=(unfounded_records_total) # nodes' metrics that show what the run has met. Only short records can be unfounded.
declare -a zones programs moved members

bin=${BIN:-$(dirname "$0")/../../bin} out=${1:?usage: $0 RESULTS [flags of bench load]}
splitpoint=$bin/splitpoint-lab net=faultcheck$$
mkdir -m 700 "$out"
dir=$(mktemp -d -t faultcheck-XXXXXX)
spools=$(mktemp -d -p "$spools" faultcheck-XXXXXX)

clean_up() {
	for host in $nodes $spare $clients switch; do
		ip netns pids "$net-$host" | xargs -r kill -KILL || true
		ip netns delete "$net-$host" || true
	done 2>/dev/null
	wait
	if $own_disks; then for node in $nodes; do umount "$dir/n$node" || true; done; fi
	rm -rf "$dir" "$spools"
}
trap clean_up EXIT

address() { echo "192.0.2.$1"; }
on() { nsenter --net="/run/netns/$net-$1" "${@:2}"; } # ip netns exec would keep the disks mounted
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
		note "node $node starts"
		on "${moved[node]:-$node}" ${NODE_CORES:+taskset -c "$NODE_CORES"} "${programs[node]}" node --dir "$dir/n$node" --metrics :7401 2>>"$out/node-$node.log" >"$dir/said-$node" &
	done
}
pid_of() { ip netns pids "$net-${moved[$1]:-$1}"; }
signal() { for node in "${@:2}"; do pid_of "$node"; done | xargs kill "-$1"; }
await_gone() { for node; do while [ -n "$(pid_of "$node")" ]; do sleep 0.05; done; done; }
crash() { signal KILL "$@"; await_gone "$@"; }
wipe() { rm -rf "$dir/n$1/data"; }

# give_disk NODE moves its folder to a file system of its own, which can lose power.
give_disk() {
	mkfs.ext4 -q -m 0 -d "$dir/n$1" "$dir/disk-$1" 12G >/dev/null
	mount -o loop "$dir/disk-$1" "$dir/n$1"
}

# cut_power NODE... kills nodes without a word to their peers, and loses what they haven't synced.
cut_power() {
	signal STOP "$@"
	for node; do
		# This is EXT4_IOC_SHUTDOWN with NOLOGFLUSH. Only a loop device has the major number 7.
		perl -e 'open F, "<", $ARGV[0] and ((stat F)[0] >> 8) == 7 and ioctl F, 0x8004587d, $how = pack "L", 2 or die "no power cut: $!"' "$dir/n$node"
	done
	drop "$*" "$nodes $clients"
	crash "$@"
	for node; do
		until umount "$dir/n$node" 2>/dev/null; do sleep 0.05; done # its last threads may hold files
		mount -o loop "$dir/disk-$node" "$dir/n$node"
	done
}

start_sweeper() {
	nsenter --net="/run/netns/$net-$clients" "$1" sweeper --cluster "$dir/sweeper.json" "${sweeper_flags[@]}" >>"$out/sweeper.log" 2>&1 &
	sweeper=$!
}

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

start_load() {
	on $clients "$first_program" bench load --cluster "$dir/first.json" --spools "$spools" --duration "${seconds}s" "$@" 2>&1 | stamp >"$out/load" &
	load=$! judge_flags=(--load "$out/load")
	until grep -qs ' 5 s .* saved' "$out/load"; do kill -0 $load && sleep 0.2 || exit 2; done
}

# load_with_fleet FLAG... has `bench fleet` make the load in its place. That judges its own rooms.
load_with_fleet() {
	fleet_flags=("$@") sweeper_flags=(--room-cmd "fleet-=exec ${splitpoint@Q} bench objects serve-reducer 3>&1 >&2")
	start_load() {
		on "$clients" "$splitpoint" bench fleet --cluster "$dir/admin.json" --spools "$spools" --duration "${seconds}s" \
			--sick 0 --read-back "${fleet_flags[@]}" "$@" 2>&1 | stamp >"$out/load" &
		load=$! judge_flags=()
		sleep 15
	}
}

# watch_nodes keeps their metrics, every other second.
watch_nodes() {
	# shellcheck disable=SC2016,SC2046 # the inner shell expands them
	on $clients bash -c 'while sleep 2; do for node; do curl -s -m 0.5 "$node:7401/metrics" |
		sed -nE "/calls|call_failures|_bytes_total.method/d; s/^splitpoint_node_/$EPOCHSECONDS $node /p"; done; done' - \
		$(for host in $nodes $spare; do address "$host"; done) >"$out/metrics" &
}
has_risen() { awk -v name="$1" '$3 == name && $4 > most { most = $4 } END { print "the highest", name, "was", most + 0; exit !most }' "$out/metrics"; }

prepare() { :; } # once the network is there

first_program=$splitpoint
# shellcheck source=tools/faultcheck/schedules/each-fault.sh
source "$(dirname "$0")/schedules/${SCHEDULE:-each-fault}.sh"
seconds=${SECONDS_OF_LOAD:-$seconds}

build_network
prepare
for node in $nodes; do
	members+=("n$node=$(address "$node"):7400${zones[node]:+@${zones[node]}}")
	programs[node]=$first_program
done
"$first_program" init --dir "$dir" --retention "$retention" "${members[@]}" >/dev/null
if $own_disks; then for node in $nodes; do give_disk "$node"; done; fi
cp "$dir/cluster.json" "$dir/first.json" # admin refreshes the other, and real clients keep the old one
# shellcheck disable=SC2086 # $nodes is a list
{ start $nodes; await_ready $nodes; }
start_sweeper "$first_program"
watch_nodes

start_load "${@:2}"
{
	sleep $probe_after
	TMPDIR=$spools on $clients "$bin/faultcheck" run --program "$splitpoint" --cluster "$dir/first.json" \
		--every 1s --duration "$((seconds - probe_after))s" "${probe_flags[@]}" "$out/log.gz"
} &
probe=$!
sleep 10
fail_in_turn

broken=0
kill -0 $probe && ! grep -q 'read back' "$out/load" || { echo "the load ended before the last fault: raise SECONDS_OF_LOAD" >&2; broken=1; }
wait $load || broken=1
wait $probe && "$bin/faultcheck" judge --phases "$out/phases" "${judge_flags[@]}" "$out/log.gz" | tee "$out/judgement" || broken=1
for metric in "${must_rise[@]}"; do has_risen "$metric" || broken=1; done
tail -n 12 "$out/load" | cut -d ' ' -f 2-
exit $broken
