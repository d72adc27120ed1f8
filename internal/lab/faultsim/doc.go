// Package faultsim tests the five promises under seeded schedules of faults. It
// holds only tests.
//
// A schedule runs the real nodes, recorders, sweeper and debugger on a fake
// clock (testing/synctest), network and disks. The checkers know only what the
// clients sent and got back, and what the disks would hold after a power cut.
//
//	schedule_test.go, faults*_test.go what a seed stands for
//	network_test.go, disk_test.go     the faulty hardware
//	node_test.go, server_test.go      the machines that run nodes and recorders
//	ledger_test.go                    what was sent and acknowledged
//	saved_test.go, verdict_test.go    the checkers
//	live_test.go, live_check_test.go  the rooms that faults are aimed at, and their checkers
//	zones_test.go                     clusters in three zones, with a recorder that counts nodes
//	outage_test.go                    a whole zone that fails, or loses its disks
//	healing_test.go                   a second fault, once the cluster has got over the first by itself
//	stranger_test.go                  what a silent recorder may refuse, and what it must
//	world_test.go, recovery_test.go   one schedule, from start to end
//	story_test.go                     what it prints and counts
//	sabotage_test.go                  broken systems, which the checkers must catch
//	campaign_test.go                  many schedules, each in a process of its own
package faultsim
