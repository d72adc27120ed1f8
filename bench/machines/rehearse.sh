#!/usr/bin/env bash
# Runs a plan with every machine's processes on this one, and prints the summary. It leaves the
# results in DIR, and deletes the nodes' data. The settings are those of plan.sh.
#
#   bench/machines/rehearse.sh DIR main|wide [SETTING=VALUE]...
set -euo pipefail
here=$(dirname "$0")
dir=${1:?give a new folder} kind=${2:?give main or wide}
shift 2
tiny=(port=12400 "spools=$dir/work" warm_up=10 duration=30 session=30s deploy=2m sweepers=2 fleets=2
	fleet_rate=300 fleet_rooms=160 fleet_servers=20 pages=28)
case $kind in
main) tiny+=(events=50000 queries=10) ;;
wide) tiny+=(nodes=6 loads=2 load_rate=2000 load_rooms=400 load_servers=20) ;;
esac
"$here/plan.sh" "$dir" "$kind" 127.0.0.1 "${tiny[@]}" "$@"
declare -a roles
# shellcheck source=/dev/null
source "$dir/settings"

everywhere() {
	local i pid pids=() code=0
	for i in "${!roles[@]}"; do
		"$here/machine.sh" "$dir" "$i" "${roles[i]}" "$dir/work/$i" "$dir/results/$i" "$@" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do wait "$pid" || code=$?; done
	return "$code"
}

trap 'everywhere stop; rm -rf "$dir/work"' EXIT
everywhere start
everywhere fill
everywhere wait 3600
everywhere offer
everywhere wait 1200 >/dev/null || true # the summary names what has failed
"$dir/summary" "$dir/results"
