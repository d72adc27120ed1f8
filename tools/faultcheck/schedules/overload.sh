# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes get so little of a core that they shed rooms, and one loses power meanwhile. That excuses lateness and refusals meanwhile.
nodes="1 2 3" seconds=170 retention=2h own_disks=true probe_flags=(--cut-off 0) must_rise+=(shed_ratio)
load_with_fleet --deploy 0 # the recorders of `bench load` wait when full, and so shed nothing

confine() { for node in "${@:2}"; do taskset -a -c -p "$1" "$(pid_of "$node")" >/dev/null; done; }

fail_in_turn() {
	local all one
	all=${NODE_CORES:-$(taskset -c -p $$ | sed 's/.* //')} one=${all%%[-,]*}
	phase outage: overloaded
	for _ in {1..8}; do timeout 60 taskset -c "$one" sh -c 'while :; do :; done' & done
	confine "$one" $nodes; sleep 40
	phase outage: overloaded, with a power cut
	cut_power 1; sleep 20; heal
	phase outage: working off the backlog
	confine "$all" 2 3; start 1; sleep 10
	phase catching up
	await_ready 1; await_whole
	phase lost until the end
	crash 2
}
