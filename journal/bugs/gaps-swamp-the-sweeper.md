# One server's gaps swamp the sweeper

Status: open

**Found by** a model tester of a fleet.

**How it showed.** A spool overflowed, and 600 busy rooms each got a gap. A sweeper on one core then took all of it and 2.2 GB, and splits in other rooms waited up to 50 s. Without the gaps it took a fifth of the core, and none waited over 2 s.

**Cause.** By reading, such a room is listed again about every 10 s, on a copy of its pass.

**Test.** None.
