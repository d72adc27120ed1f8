# Two true hashes of a healthy late log named a `drift`

**Found by** a model that followed an open lead.

**How it showed.** Capture had begun in a running room, and the hashes were from before the logs' first checks. `bisect --hash` blamed a replica. With no check it said that the hash was nowhere, and exited 2.

**Cause.** Such a log's running hash lacks the keys from before capture. The search took what the first check adds for a drift that the state already had.

**Fix.** That check shows no drift, and a hash that may precede it is refused as `earlier`, or as `expired` if the log's start is gone.

**Test.** `TestAPageFromBeforeALateLogsFirstCheckBlamesNobody` in `internal/cli`.

**Cost.** A page of a real drift that only such a first check shows is refused too, with the room's split as its lead. So is one on a log that has a hole where retention begins.

**What failed on the way.** Nothing.
