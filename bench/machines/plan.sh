#!/usr/bin/env bash
# Plans the day of `bench day` on many machines, all through real recorders. It writes a new folder with the programs,
# the cluster's credentials and the settings, and prints which machine has which role. Copy the folder to each
# machine, and run machine.sh there. rehearse.sh runs a plan on one machine.
#
#   bench/machines/plan.sh DIR HOSTS [SETTING=VALUE]...
#   bench/machines/plan.sh bin/peak 'vm-{}.example' events=400000000
#   bench/machines/plan.sh bin/ten-times 'vm-{}.example' scale=10 nodes=24 sweepers=16 senders=60 duration=240
#
# In HOSTS, {} stands for a machine's index. The nodes come first, and lie in three zones in turn.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
dir=${1:?give a new folder} hosts=${2:?give the hosts}
shift 2

declare -A given=() plan=()
for setting; do given[${setting%%=*}]=${setting#*=}; done

# setting NAME DEFAULT
setting() {
	plan[$1]=${given[$1]:-$2}
	unset "given[$1]"
}

setting from 0  # the index of the first machine
setting nodes 3 # machines, as are sweepers and senders
setting sweepers 2
setting senders 8
setting scale 1    # of the day's records, rooms, servers, loads, checks and storm
setting pages 1    # a second, and as many questions about healthy rooms
setting day ""     # further flags of `bench shard`
setting events 0   # of the big room, if there is to be one
setting queries 40 # about it, in each quarter of the day
setting warm_up 30 # seconds, as are the next three
setting duration 1800
setting patience 120
setting retention 0 # 0 leaves the usual week
setting seed 1
setting port 7400 # a machine listens on this plus its index
setting spools /dev/shm
if ((${#given[@]} > 0)); then
	echo "there is no setting ${!given[*]}" >&2
	exit 2
fi

# The desk has the registry and the big room, and keeps the list of events.
# The senders come last, so that their machines needn't run while that room is recorded and swept.
plan[desks]=1
roles=() next=${plan[from]}
declare -A first
for role in node desk sweeper sender; do
	first[$role]=$next
	for ((i = 0; i < plan[${role}s]; i++)); do roles[next++]=$role; done
	echo "$role: ${plan[${role}s]}, from machine ${first[$role]}"
done

address() { echo "${hosts//'{}'/$1}:$((plan[port] + $1))"; }
plan[webhook]=$(address "${first[sender]}") plan[registry]=$(address "${first[desk]}")
init=()
((plan[retention] == 0)) || init=(--retention "${plan[retention]}s")
for ((i = 0; i < plan[nodes]; i++)); do init+=("node-$((plan[from] + i))=$(address $((plan[from] + i)))@zone-$((i % 3))"); done

mkdir -p "$(dirname "$dir")"
mkdir "$dir"
go build -C "$root" -o "$(realpath "$dir")/" ./cmd/splitpoint-lab ./bench/machines/summary
"$dir/splitpoint-lab" init --dir "$dir/cluster" "${init[@]}" >/dev/null
cp "$root/bench/machines/machine.sh" "$dir/"
plan[commit]=$(git -C "$root" describe --always --dirty 2>/dev/null || echo unknown)
declare -p plan roles first >"$dir/settings"
