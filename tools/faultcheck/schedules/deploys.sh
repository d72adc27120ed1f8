# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Three nodes fail while servers are deployed without a pause. The load is `bench fleet`, which takes the flags.
nodes="1 2 3" seconds=170 retention=2h own_disks=true probe_flags=(--cut-off 0)
load_with_fleet --deploy 40s

fail_in_turn() {
	phase killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase paused
	signal STOP 2; sleep $spell; signal CONT 2; await_whole
	cut_off "cut off from the other nodes" part 3 "1 2"
	phase power cut
	cut_power 1; sleep $spell; heal; start 1; await_ready 1; await_whole
	phase empty disk
	crash 2; wipe 2; start 2; await_ready 2; await_whole
	phase lost until the end
	crash 3
}
