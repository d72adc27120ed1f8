#!/usr/bin/env bash
# Takes one machine through a step of a plan from plan.sh. Each step may be run on all machines at once.
#
#   bench/machines/machine.sh PLAN INDEX WORK RESULTS STEP
#
# WORK is a folder on the disk to measure. RESULTS gets logs and figures: gather those of all
# machines under one folder, and give that to PLAN/summary. A node keeps its write-ahead log in WAL_DIR, if that is set.
#
#   start          starts what the machine runs, unless that runs already: also after a power cut, or on a new machine
#   fill           records the big room, if the plan has one, until the sweepers have caught up
#   offer TIME [SETTING=VALUE]...
#                  loads the rooms, begins the warm-up at that Unix time, lives through the day and reads back
#   note PHASE     notes that a phase begins, such as "node down". Faults are the caller's to make.
#   mend PHASE     the same, and times how long it takes until all copies are whole
#   wait SECONDS   waits for fill or offer, which run in the background; exits 1 if that failed, 3 if it still runs
#   stop           kills all that this script has started
set -euo pipefail
dir=$(realpath "${1:?give the plan}") index=${2:?give the index}
work=${3:?give a folder to work in} results=${4:?give a folder for results} step=${5:?give a step}
declare -A plan first
declare -a roles
# shellcheck source=/dev/null
source "$dir/settings"

refuse() {
	echo "$1" >&2
	exit 2
}

role=${roles[index]:-}
[[ -n $role ]] || refuse "the plan has no machine $index"
splitpoint=$dir/splitpoint-lab
cluster=(--cluster "$dir/cluster/cluster.json")
place=$((index - first[$role]))
mkdir -p "$work" "$results"

running() { [[ -e $work/$1.group && ! -e $results/$1.exit ]] && kill -0 -- "-$(<"$work/$1.group")" 2>/dev/null; }

# background NAME COMMAND... runs a command unless it is running, in a process group of its own. Its output
# goes to NAME.log, and its exit code to NAME.exit.
background() {
	local name=$1
	shift
	if running "$name"; then return; fi
	rm -f "$results/$name.exit"
	set -m
	(
		set +em
		(set -e && "$@")
		echo $? >"$results/$name.exit"
	) </dev/null >>"$results/$name.log" 2>&1 &
	echo $! >"$work/$name.group"
	set +m
}

sleep_until() { while ((EPOCHSECONDS < $1)); do sleep 0.1; done; }

note() { echo "${2:-$(date +%s.%N)} $1" >>"$results/events.txt"; }

run_node() {
	local folder=$work/node-$index
	if [[ ! -e $folder ]]; then
		cp -r "$dir/cluster/node-$index" "$work/"
		if [[ -n ${WAL_DIR:-} ]]; then
			mkdir -p "$WAL_DIR" "$folder/data"
			ln -s "$WAL_DIR" "$folder/data/wal"
		fi
		sync
	fi
	"$splitpoint" node --dir "$folder"
}

# Only the first sender takes posts. The others grade what the sweepers list.
run_sweeper() {
	mkdir -p "$work/sweeper"
	local reducers=(--room-cmd "big=exec ${splitpoint@Q} serve-reducer 3>&1 >&2")
	"$splitpoint" bench objects sweeper --cluster "$dir/cluster/sweeper.json" --dir "$work/sweeper" --webhook "http://${plan[webhook]}" "${reducers[@]}"
}

# The registry takes any connection, so keep the machines on a network of their own.
run_desk() {
	local programs=(/usr/lib/postgresql/*/bin) as=() data=$work/registry
	mkdir -p "$data"
	if ((EUID == 0)); then # which PostgreSQL refuses to be
		chown nobody "$data"
		as=(setpriv --reuid nobody)
	fi
	cd "$data"
	if [[ ! -e PG_VERSION ]]; then
		"${as[@]}" "${programs[-1]}/initdb" --auth trust --username postgres .
		echo "host all all all trust" >>pg_hba.conf
	fi
	"${as[@]}" "${programs[-1]}/postgres" -D . -k "" -h "${plan[registry]%:*}" -p "${plan[registry]##*:}" -N $((20 * plan[senders] + 10))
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

# ask_big_room leaves a miss in the exit code, but asks on.
ask_big_room() {
	local quarter code=0
	for quarter in 0 1 2 3; do
		sleep_until $((day + quarter * plan[duration] / 4 + plan[duration] / 40))
		echo "Quarter $((quarter + 1)), from $(date +%T)"
		"$splitpoint" bench verdicts --cluster "$dir/cluster/reader.json" --truth "$work/big.json" --seed $((plan[seed] + quarter)) \
			--kinds ranges,hash-recent --reducers go --queries "${plan[queries]}" || code=1
		echo "  until $(date +%T)"
	done >"$results/verdicts.txt"
	return $code
}

# time_idle_questions asks about a room that isn't there, for the least that a question can take.
time_idle_questions() {
	for _ in {1..20}; do
		"$splitpoint" bisect no-such-room --timing --cluster "$dir/cluster/reader.json" || true
	done &>"$results/idle.txt"
}

# A miss fails the run, but only after the room has been read back.
offer_desk() {
	local end=$((day + plan[duration])) failure=
	note calm "$day"
	note storm $((day + plan[duration] / 4))
	note end "$end"
	((plan[events] == 0)) || ask_big_room || failure+="Questions were missed. "
	sleep_until "$end"
	# Nothing may expire while it is read back.
	((plan[retention] == 0)) || "$splitpoint" admin set --retention 7d --cluster "$dir/cluster/admin.json"
	if ((plan[events] > 0)); then
		running big || failure+="The big room is no longer live. "
		"$splitpoint" verify big "${cluster[@]}" >"$results/verify.txt" || failure+="The big room doesn't read back."
	fi
	echo "$failure"
	[[ -z $failure ]]
}

offer_sender() {
	local flags
	read -ra flags <<<"${plan[day]}"
	((place > 0)) || flags+=(--listen "${plan[webhook]}")
	((plan[retention] == 0)) || flags+=(--kept-for "$((plan[retention] * 9 / 10))s") # a tenth is for the desk to lengthen it
	"$splitpoint" bench shard "${cluster[@]}" --ask-with "$dir/cluster/reader.json" --registry "postgres://postgres@${plan[registry]}/postgres" \
		--shards "${plan[senders]}" --shard $place --seed "${plan[seed]}" --scale "${plan[scale]}" --pages "${plan[pages]}" \
		--begin "$begin" --warm-up "${plan[warm_up]}s" --duration "${plan[duration]}s" --patience "${plan[patience]}s" \
		--spools "${plan[spools]}" "${flags[@]}" >"$results/shard.json"
}

# A node or a sweeper has no part of its own in the day, and may be lost during it.
begin_offer() {
	local setting
	if running offer; then refuse "the last offer still runs"; fi
	for setting; do
		[[ -v plan[${setting%%=*}] ]] || refuse "the plan has no setting ${setting%%=*}"
		plan[${setting%%=*}]=${setting#*=}
	done
	day=$((begin + plan[warm_up]))
	declare -p plan >"$results/settings.txt"
	rm -f "$results"/{shard.json,{events,whole,verdicts,verify}.txt}
	case $role in
	desk | sender) background offer "offer_$role" ;;
	esac
}

time_mending() {
	"$splitpoint" status "${cluster[@]}" --wait >/dev/null
	echo "$1: whole after $SECONDS s" >>"$results/whole.txt"
	note "whole after $1"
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
start/*)
	echo "{\"Index\": $index, \"Role\": \"$role\", \"Of\": ${#roles[@]}}" >"$results/machine.json"
	lscpu | grep -E 'Model name|MHz|^CPU.s' >"$results/cpu.txt"
	[[ $role == sender ]] || background "$role" "run_$role"
	background sampler "$splitpoint" bench watch "$work" --timeline "$results/timeline.jsonl" --profiles "$results"
	;;
fill/desk)
	time_idle_questions
	((plan[events] > 0)) || exit 0
	background big "$splitpoint" bench room big "${cluster[@]}" --events "${plan[events]}" --seed "${plan[seed]}" \
		--live 3h --truth "$work/big.json" --spools "${plan[spools]}"
	background fill fill
	;;
offer/*)
	begin=${6:?give the time at which the warm-up begins}
	begin_offer "${@:7}"
	;;
note/desk) note "${6:?name the phase}" ;;
mend/desk)
	note "${6:?name the phase}"
	background "whole-$EPOCHSECONDS" time_mending "$6"
	;;
fill/* | note/* | mend/*) ;;
wait/*) await "${6:?give the seconds to wait}" ;;
stop/*)
	for group in "$work"/*.group; do
		name=$(basename "$group" .group)
		if running "$name"; then
			kill -s KILL -- "-$(<"$group")"
			echo 137 >"$results/$name.exit"
		fi
	done
	;;
*) refuse "there is no step \"$step\"" ;;
esac
