#!/usr/bin/env bash
# Takes one machine through a step of a plan from plan.sh. Run each step on all machines at once.
#
#   bench/machines/machine.sh PLAN INDEX ROLE WORK RESULTS STEP
#
# WORK is a folder on the disk to measure. RESULTS gets logs and figures: gather those of all
# machines under one folder, and give that to PLAN/summary.
#
#   start         starts the node or the sweeper, unless it has been started before
#   fill          records the big room, if the plan has one, until the sweepers have caught up
#   offer [SETTING=VALUE]...
#                 offers the load, loses a node, asks and reads back. It can be repeated, as with
#                 another rate, and then replaces its results. A node that was lost stays so.
#   wait SECONDS  waits for fill or offer, which run in the background; exits 1 if that failed, 3 if it still runs
#   stop          ends all that this script has started
set -euo pipefail
dir=$(realpath "${1:?give the plan}") index=${2:?give the index} role=${3:?give the role}
work=${4:?give a folder to work in} results=${5:?give a folder for results} step=${6:?give a step}
declare -A plan first
declare -a roles
# shellcheck source=/dev/null
source "$dir/settings"

refuse() {
	echo "$1" >&2
	exit 2
}

[[ ${roles[index]:-} == "$role" ]] || refuse "the plan gives machine $index the role \"${roles[index]:-}\", not \"$role\""
splitpoint=$dir/splitpoint-lab
cluster=(--cluster "$dir/cluster/cluster.json")
shard=$((index - first[$role]))
mkdir -p "$work" "$results"

# background NAME COMMAND... runs a command once, in a process group of its own. Its output
# goes to NAME.log, and its exit code to NAME.exit.
background() {
	local name=$1
	shift
	[[ ! -e $work/$name.group ]] || return 0
	set -m
	(
		set +em
		(set -e && "$@")
		echo $? >"$results/$name.exit"
	) </dev/null >"$results/$name.log" 2>&1 &
	echo $! >"$work/$name.group"
	set +m
}

running() { [[ -e $work/$1.group && ! -e $results/$1.exit ]]; }

run_node() {
	cp -r "$dir/cluster/node-$index" "$work/"
	"$splitpoint" node --dir "$work/node-$index"
}

# Only the first shard of the fleet takes posts. The others grade what the sweepers list.
run_sweeper() {
	mkdir "$work/sweeper"
	"$splitpoint" sweeper --cluster "$dir/cluster/sweeper.json" --dir "$work/sweeper" --webhook "http://${plan[webhook]}" \
		--room-cmd "fleet-=exec ${splitpoint@Q} bench objects serve-reducer 3>&1 >&2"
}

fill() {
	until [[ -e $work/big.json ]]; do
		running big
		sleep 1
	done
	echo "recorded after $SECONDS s"
	"$splitpoint" status "${cluster[@]}" --wait --timeout 10m >/dev/null
	local caught_up='.sweepers | length > 0 and all(.lag_ns < 10e9 and .failing == 0 and (.starting | not))'
	sleep 10 # a change from before this would by now show as a longer lag
	until "$splitpoint" splits "${cluster[@]}" --json | jq -en "input | $caught_up" >/dev/null; do sleep 5; done
	echo "swept after $SECONDS s"
}

# lose_node WHEN loses the last node, if the plan has that happen now. Its machine's part is then over.
lose_node() {
	[[ ! -e $work/lost ]] || exit 0
	if [[ $1 == "${plan[loss]}" ]] && ((index == plan[nodes] - 1)); then
		kill -s "${plan[signal]}" "$(<"$work/node-$index/pid")"
		echo "node-$index got SIG${plan[signal]}" | tee "$work/lost"
		exit 0
	fi
}

watch_half() { "$splitpoint" bench watch "$work" --duration "$((plan[duration] / 2))s" --json >"$results/$1.json"; }

offer_node() {
	lose_node start
	sleep "${plan[warm_up]}"
	watch_half first-half
	lose_node middle
	watch_half second-half
}

offer_sweeper() { offer_node; }

# A miss fails the run, but only after the room has been read back.
offer_room() {
	local end=$((plan[warm_up] + plan[duration])) failure=
	sleep $((plan[warm_up] + plan[duration] / 10))
	"$splitpoint" bench verdicts "${cluster[@]}" --truth "$work/big.json" --seed "${plan[seed]}" --kinds ranges,hash-recent \
		--reducers go --queries "${plan[queries]}" >"$results/verdicts.txt" || failure+="Questions were missed. "
	((SECONDS <= end)) || failure+="The questions outlasted the load by $((SECONDS - end)) s. "
	running big || failure+="The room is no longer live. "
	while ((SECONDS < end + 45)); do sleep 1; done # until the fleet's last incidents are over
	"$splitpoint" verify big "${cluster[@]}" >"$results/verify.txt" || failure+="The room doesn't read back."
	echo "$failure"
	[[ -z $failure ]]
}

offer_fleet() {
	local listen=()
	((shard > 0)) || listen=(--listen "${plan[webhook]}")
	"$splitpoint" bench fleet "${cluster[@]}" "${listen[@]}" --shards "${plan[fleets]}" --shard $shard --seed "${plan[seed]}" \
		--rate "${plan[fleet_rate]}" --rooms "${plan[fleet_rooms]}" --servers "${plan[fleet_servers]}" \
		--pages "${plan[pages]}" --healthy "${plan[pages]}" --session "${plan[session]}" --deploy "${plan[deploy]}" \
		--warm-up "${plan[warm_up]}s" --duration "${plan[duration]}s" --spools "${plan[spools]}" \
		--read-back --json >"$results/fleet.json"
}

offer_load() {
	"$splitpoint" bench load "${cluster[@]}" --shards "${plan[loads]}" --shard $shard --seed "${plan[seed]}" \
		--rate "${plan[load_rate]}" --rooms "${plan[load_rooms]}" --senders "${plan[load_servers]}" --small --replicas 3,4,5 \
		--warm-up "${plan[warm_up]}s" --duration "${plan[duration]}s" --spools "${plan[spools]}" --spool-bytes 50000000 \
		--json >"$results/load.json"
	((shard > 0)) || "$splitpoint" splits "${cluster[@]}" --json >"$results/splits.json"
}

begin_offer() {
	local setting
	if running offer; then refuse "the last offer still runs"; fi
	for setting; do
		[[ -n ${plan[${setting%%=*}]:-} ]] || refuse "the plan has no setting ${setting%%=*}"
		plan[${setting%%=*}]=${setting#*=}
	done
	rm -f "$work/offer.group" "$results"/{offer.exit,{load,fleet,splits,first-half,second-half}.json,{verdicts,verify}.txt}
	echo "{\"Index\": $index, \"Role\": \"$role\", \"Of\": ${#roles[@]}}" >"$results/machine.json"
	background offer "offer_$role"
}

# await SECONDS prints the last line of fill and of offer, and fails if the later of them did.
await() {
	local name code=0
	for name in fill offer; do
		[[ -e $work/$name.group ]] || continue
		while running $name && ((SECONDS < $1)); do sleep 1; done
		tail -n 1 "$results/$name.log" | cut -c -200
		if running $name; then exit 3; fi
		code=$(<"$results/$name.exit")
	done
	((code == 0))
}

case $step/$role in
start/node | start/sweeper)
	background "$role" "run_$role"
	"$splitpoint" status "${cluster[@]}" --wait --timeout 3m >"$results/status.txt"
	;;
fill/room)
	background big "$splitpoint" bench room big "${cluster[@]}" --events "${plan[events]}" --seed "${plan[seed]}" \
		--live 3h --truth "$work/big.json" --spools "${plan[spools]}"
	background fill fill
	;;
start/* | fill/*) ;;
offer/*) begin_offer "${@:7}" ;;
wait/*) await "${7:?give the seconds to wait}" ;;
stop/*)
	for name in offer fill big sweeper node; do
		if running $name; then
			kill -s KILL -- "-$(<"$work/$name.group")"
			echo 137 >"$results/$name.exit"
		fi
	done
	;;
*) refuse "there is no step \"$step\"" ;;
esac
