# `rooms` called a room whole after a restore of all nodes

**Found by** a model tester, as a lead.

**How it showed.** `rooms` said "whole" where `bisect` refused as `gap`.

**Cause.** It ignored the places at which the restore may have lost a run.

**Fix.** It and `replicas` list those that follow a log's start. Whether one before the start counts takes the records, which they don't read.

`verify ROOM` exited 0 there too, and now lists the same places: `TestARunThatARestoreOfAllNodesMayHaveLostIsMissing`, seen to fail first.

**Test.** `TestARoomWhoseRunARestoreOfAllNodesMayHaveLostIsNotWhole`, seen to fail without the fix.
