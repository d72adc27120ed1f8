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
//	cursors_test.go                   restarts on stored feeds and sweepers' places, and streams of blocks
//	meetings_test.go, guest_test.go   ordinary things that meet, and the recorders that time them
//	short_test.go                     nodes that miss short records, and recorders that send none
//	crowded_test.go                   expiry on disks that are crowded or full
//	stranger_test.go                  what a silent recorder may refuse, and what it must
//	again_test.go                     an answer during a cut, against the one after it
//	world_test.go, recovery_test.go   one schedule, from start to end
//	story_test.go                     what it prints and counts
//	sabotage_test.go                  broken systems, which the checkers must catch
//	campaign_test.go                  many schedules, each in a process of its own
//
// The seeds:
//
//   - From 1: 3 or 5 nodes, two rooms with planted bugs, and up to ten overlapping faults at random. One node
//     at most loses data, and in a third of the schedules only that node is faulty.
//   - From 100,000,001, which `TestAimedSchedules` counts as 1: 3 to 6 nodes, one or two aimed faults, and up
//     to four random ones.
//   - From 200,000,001, for `TestErasingSchedules`: ten of each kind in turn, in which every server also
//     records a room that is erased midway. In the end no disk may hold its name or its payload.
//   - From 300,000,001, for `TestRunSchedules`: 3 to 5 nodes, up to four random faults, and one of these:
//     short and empty runs that expire, a writer that returns after the retention, a run that dies unheard, a
//     second kill, a damaged spool.
//   - From 400,000,001, for `TestZonedSchedules`: 6 nodes in three zones, and up to four random faults. A
//     zone loses power, or is alone with the recorders, of which one counts only nodes. What is acknowledged
//     must lie in two zones.
//   - From 500,000,001, for `TestOutageSchedules`: 6 to 9 nodes in three zones, with three or four copies.
//     One zone is killed, dark, paused or cut off, or loses its disks. In two thirds no other has a fault,
//     and then nothing may be refused or late. Both kinds in zones end with the loss of one.
//   - From 600,000,001, for `TestHealingSchedules`: 6 to 9 nodes in three zones that heal after 3 s. A second
//     zone loses a node once a silent one's rooms are taken over, or once an emptied one votes. Or a node is
//     removed beside a dead zone. Half have no other fault, and then nothing may be refused or late.
//   - From 900,000,001, for `TestMergingSchedules`: one of the first four kinds, in which a period ends and
//     is merged. Every node that may be faulty is killed at some step of that, often with its power.
//   - From 1,000,000,001, for `TestMeetingSchedules`: one of fifteen meetings in turn, and up to four random
//     faults. They are aimed at the edge of retention, passing read errors, time bounds, emptied or rolled-back
//     nodes beside a dead one, reboots, old cluster files, and commands that are interrupted or give up the zones.
//   - From 2,000,000,001, for `TestShortSchedules`: a plain, an aimed, a runs' or a merging schedule, in which nodes also
//     miss single packs, or get them spoilt. Most have few checkpoints, and in a third one recorder sends only whole records.
//   - From 7,000,000,001, for `TestCrowdedSchedules`: an expiring schedule of another family, a third of them with late tails or
//     repeats. Disks are so crowded that nodes gather blocks, and for a time all are full, or all but one.
//   - From 7,500,000,001, for `TestStubSchedules`: rooms of several runs expire whole, and load again as they become stubs or
//     soon after. Before that one node may get an empty disk, or an old one.
//
// With `-only-again` a schedule has no faults of
// its own, and only asks again after a cut.
//
// What the checkers demand:
//
//   - Promise 1: at an acknowledgement, a power cut would leave the record on two disks, and once the cluster
//     is whole, on three. No read that begins later is told that it is missing or has expired before its
//     time, or gets another writer's unacknowledged record in its place. What a recorder accepted is saved in
//     the end, unless its spool was lost. A late record is kept for a retention from when it could first arrive.
//   - Promise 2: every copy holds what was sent, in the order of applying, and a replay gives the hashes of a
//     replay of that.
//   - Promise 3: a verdict names the earliest planted bug in its range, and nothing else. A lead is a planted
//     one too.
//   - Promise 4: no verdict covers a lost position, a run whose end is unknown, or a mixture of writers. A
//     refusal names true ranges. It is `chain` only after two writers or damage, `expired` only if the room
//     is old enough, and `disjoint` only where a replica shares no event in the range. An answer while a
//     recorder is cut off is the one that its return gives, or a refusal.
//   - Promise 5: a verdict covers its `--until`, or else all that came before the query (`agree`) or 10
//     seconds before it (`split`). No `agree` passes over a living recorder that has saved before.
//   - Liveness: a whole history gets its verdict within 4 seconds: with one faulty node, after recovery, and
//     after one more loss. A node starts on a full or partly unreadable disk. With a stranger frozen, a live
//     room is answered and an agreement past a close refused, as quickly.
//
// The simulation leaves these out:
//
//   - A simulated pause holds up a node's network and disk, but not its timers.
//   - A killed recorder is one given to `hook.Kill`, so its spool is read back from the file and not from
//     shared memory.
//   - Until a run has reached the cluster nobody can know of it. Meanwhile the log may pass for closed, and
//     for `disjoint` if it is empty, and a later restore with no position may be refused as `earlier`. The
//     tally counts such answers as `EndedAtClose` and `UnheardOf`.
package faultsim
