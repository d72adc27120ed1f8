#!/usr/bin/env bash
# Runs a tiny plan with every machine's processes on this one, and prints the summary. A node is killed half way, restarted,
# and then replaced by an empty one. It leaves the results in DIR, and deletes the nodes' data. The settings are those of plan.sh.
#
#   bench/machines/rehearse.sh DIR [SETTING=VALUE]...
set -euo pipefail
here=$(dirname "$0")
dir=$(realpath -m "${1:?give a new folder}")
shift
"$here/plan.sh" "$dir" 127.0.0.1 port=12400 "spools=$dir/work" warm_up=5 duration=40 senders=2 scale=0.005 "day=--servers 4000" \
	pages=1 queries=5 "$@"
declare -A plan
declare -a roles
# shellcheck source=/dev/null
source "$dir/settings"

on() { "$here/machine.sh" "$dir" "$1" "$dir/work/$1" "$dir/results/$1" "${@:2}"; }

everywhere() {
	local i pid pids=() code=0
	for i in "${!roles[@]}"; do
		on "$i" "$@" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || code=$?; done
	return "$code"
}

# at EIGHTHS sleeps until so much of the day is over.
at() { while ((EPOCHSECONDS < begin + plan[warm_up] + plan[duration] * $1 / 8)); do sleep 0.1; done; }

trap 'everywhere stop; rm -rf "$dir/work"' EXIT
everywhere start
"$dir/splitpoint-lab" status --cluster "$dir/cluster/reader.json" --wait --timeout 3m >/dev/null
everywhere fill
everywhere wait 3600
begin=$((EPOCHSECONDS + 10)) lost=${plan[from]}
everywhere offer $begin
at 4
everywhere note "node down"
on "$lost" stop
at 5
on "$lost" start
everywhere mend return
at 7
on "$lost" stop
rm -r "$dir/work/$lost"
on "$lost" start
everywhere mend refill
everywhere wait 1200 >/dev/null || true # the summary names what has failed
"$dir/summary" "$dir/results"
