# Expired rooms stay in the index (open)

Status: fixed in part. A room shrinks to a stub, which has no end.

**Found by** a model tester's soak, with a retention of 60 s and 15,000 short rooms. A model tester of full disks then showed that it stops capture.

**How it showed.** The blocks stayed flat, but a node's index grew by 1.3 KB a room. Refills, patrols and `verify` went by all rooms ever seen.

**Cause.** Each log kept the runs of its last retention and their floors, since only a later opening declared runs spent. [The marks](marks-of-expired-rooms-stay-for-good.md) stayed too.

**Fix.** Once all its nodes have expired a room, each log's last run declares the earlier ones spent, and the room becomes a [stub](../stubs.md). Patrols and `verify` pass over stubs, and a refill copies them five times as fast.

**Test.** `stubs_test.go` in `internal/capture/node` and in `internal/capture/store`, and `TestStubSchedules` in `internal/lab/faultsim`.

**Cost.** Level 4. Each node goes over its rooms in use once a period, and asks the other candidates about each expired one. Loading a room that has no usual key takes one more lookup.

**What is open.** A stub takes 80 to 94 bytes a log for good, which is about 200 GB a year on each of twelve nodes at 100 new rooms a second. A refill still grows with the stubs, by 2 s for 20,000. An end was [built and left out](../stubs.md#why-stubs-dont-end), since healthy rooms were then refused when they loaded again.

**Expected to fail.** `TestOpenBugAnExpiredRoomStaysInTheIndex` in `internal/capture/node`.
