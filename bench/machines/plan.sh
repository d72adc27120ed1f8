#!/usr/bin/env bash
# Plans a benchmark on many machines. It writes a new folder with the program, the cluster's
# credentials and the settings, and prints which machine has which role. Copy the folder to each
# machine, and run machine.sh there. rehearse.sh runs a plan on one machine.
#
#   bench/machines/plan.sh DIR main|wide HOSTS [SETTING=VALUE]...
#   bench/machines/plan.sh bin/main main 'vm-{}.example'
#   bench/machines/plan.sh bin/wide-12 wide 'vm-{}.example' nodes=12
#
# In HOSTS, {} stands for a machine's index, from 0.
#
# main: the fleet's day at today's peak, with questions about the big room, on three nodes of which one is down.
# wide: ten times the peak on 24 nodes, or as much for each of fewer. A node is lost half way. Most of the
#       traffic is `bench load`, since a record of the fleet costs its sender several times as much.
set -euo pipefail
root=$(cd "$(dirname "$0")/../.." && pwd)
dir=${1:?give a new folder} kind=${2:?give main or wide} hosts=${3:?give the hosts}
shift 3

declare -A given=() plan=()
for setting; do given[${setting%%=*}]=${setting#*=}; done

# setting NAME DEFAULT
setting() {
	plan[$1]=${given[$1]:-$2}
	unset "given[$1]"
}

# part TOTAL is the plan's share of what 24 nodes get, rounded up.
part() { echo $((($1 * plan[nodes] + 23) / 24)); }

case $kind in
main)
	setting nodes 3
	setting rooms 1 # machines, as are sweepers, fleets and loads
	setting sweepers 4
	setting fleets 16
	setting loads 0 # with some, and a lower fleet_rate, most of the traffic has small payloads
	setting load_rate 1200000
	setting load_rooms 54000
	setting load_servers 280
	setting events 400000000
	setting queries 200
	setting fleet_rate 1250000
	setting fleet_rooms 60000
	setting fleet_servers 400
	setting pages 2000
	setting loss start
	;;
wide)
	setting nodes 24
	setting rooms 0
	setting sweepers "$(part 12)"
	setting fleets "$(part 2)"
	setting loads "$(part 40)"
	setting load_rate "$(part 12450000)"
	setting load_rooms "$(part 594000)"
	setting load_servers "$(part 3880)"
	setting fleet_rate "$(part 50000)"
	setting fleet_rooms "$(part 6000)"
	setting fleet_servers "$(part 120)"
	setting pages 420
	setting loss middle
	;;
*)
	echo "there is no plan \"$kind\": want main or wide" >&2
	exit 2
	;;
esac
setting signal KILL # or STOP, after which the lost node's connections stay open
setting warm_up 60  # seconds, as is duration
setting duration 180
setting session 10m
setting deploy 20m
setting seed 1
setting port 7400 # a machine listens on this plus its index
setting spools /dev/shm
if ((${#given[@]} > 0)); then
	echo "the plan $kind has no setting ${!given[*]}" >&2
	exit 2
fi

# The senders come last, so that their machines needn't run while the big room is recorded and swept.
roles=()
declare -A first
for role in node room sweeper fleet load; do
	first[$role]=${#roles[@]}
	for ((i = 0; i < plan[${role}s]; i++)); do roles+=("$role"); done
	((plan[${role}s] == 0)) || echo "$role: ${plan[${role}s]}, from machine ${first[$role]}"
done

address() { echo "${hosts//'{}'/$1}:$((plan[port] + $1))"; }
plan[webhook]=$(address "${first[fleet]}")
members=()
for ((i = 0; i < plan[nodes]; i++)); do members+=("node-$i=$(address $i)@zone-$((i % 3))"); done

mkdir -p "$(dirname "$dir")"
mkdir "$dir"
go build -C "$root" -o "$(realpath "$dir")/" ./cmd/splitpoint-lab ./bench/machines/summary
"$dir/splitpoint-lab" init --dir "$dir/cluster" "${members[@]}" >/dev/null
declare -p plan roles first >"$dir/settings"
