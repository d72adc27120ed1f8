# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes lose power while they merge and expire. The probe starts late, since its own rooms must not expire.
nodes="1 2 3" seconds=270 retention=170s own_disks=true probe_flags=(--cut-off 0) probe_after=160

fail_in_turn() {
	local end=$((SECONDS + seconds - 70))
	phase short power cuts in turn
	while ((SECONDS < end)); do
		victim=$((${victim:-0} % 3 + 1))
		cut_power $victim; heal; start $victim; await_ready $victim; sleep 7
	done
	await_whole
	phase empty disk
	crash 1; wipe 1; start 1; await_ready 1; await_whole
	phase lost until the end
	crash 2
}
