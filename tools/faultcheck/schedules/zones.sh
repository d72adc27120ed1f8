# shellcheck shell=bash disable=SC2034,SC2086,SC2154 # namespaces.sh shares its variables, and $nodes is a list
# Six nodes lie in three zones, which fail whole. One faulty zone is no outage.
nodes="1 2 3 4 5 6" seconds=220 retention=2h own_disks=true probe_flags=(--cut-off 0)
zones=([1]=east [2]=east [3]=west [4]=west [5]=north [6]=north)

fail_in_turn() {
	phase a node killed
	crash 1; sleep $spell; start 1; await_ready 1; await_whole
	phase a zone paused
	signal STOP 3 4; sleep $spell; signal CONT 3 4; await_whole
	phase a zone loses power
	cut_power 5 6; sleep $spell; heal; start 5 6; await_ready 5 6; await_whole
	cut_off "a zone cut off from the others" part "1 2" "3 4 5 6"
	phase a zone emptied
	crash 3 4; wipe 3; wipe 4; start 3 4; await_ready 3 4; await_whole
	phase "outage: a zone alone with the recorders, and then emptied"
	part "1 2 $clients" "3 4 5 6"; sleep 6; crash 1 2; wipe 1; wipe 2; heal; start 1 2; sleep 3
	phase that zone refills
	await_ready 1 2; await_whole
	phase outage: power cut on all
	cut_power $nodes; heal; start $nodes; await_ready $nodes
	phase catching up
	await_whole
	phase a zone lost until the end
	crash 5 6
}
