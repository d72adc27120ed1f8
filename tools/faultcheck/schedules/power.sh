# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes lose power, one at a time and then together.
nodes="1 2 3" seconds=220 retention=2h own_disks=true probe_flags=(--cut-off 0)

fail_in_turn() {
	phase killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase paused while its disk is copied
	signal STOP 3; cp -a "$dir/n3/data" "$dir/old"; sleep $spell; signal CONT 3; await_whole
	phase power cut
	cut_power 2; sleep $spell; heal; start 2; await_ready 2; await_whole
	cut_off "cut off from the other nodes" part 1 "2 3"
	phase sweeper killed
	kill -KILL $sweeper; sleep 3; start_sweeper "$splitpoint"; sleep 5
	phase old disk
	crash 3; wipe 3; mv "$dir/old" "$dir/n3/data"; start 3; await_ready 3; await_whole
	phase short power cuts in turn
	for victim in 1 2 3 1 2 3; do cut_power $victim; heal; start $victim; await_ready $victim; sleep 3; done
	await_whole
	phase empty disk
	crash 1; wipe 1; start 1; await_ready 1; await_whole
	phase outage: power cut on all, and one disk emptied
	cut_power $nodes; wipe 2; heal; start $nodes; await_ready 1 3
	phase one still refilling
	await_ready 2; await_whole
	phase lost until the end
	crash 3
}
