# A replica that was behind an ended log wasn't listed

**Found by** the stream's audit, once it had lost servers: 1 of 800 generated rooms.

**How it showed.** A replica lacked an event that only a closed log had. Visits saw that, but handed the room back to the stream, and no row for it came.

**Cause.** A seed reads no log that has ended. The stream said that it would wait for the replica, though it had never seen the event.

**Fix.** It says so only if it knows the event, or that is newer than all logs that had ended at its seed.

**Test.** `TestAnEventThatOnlyAnEndedLogHadAtTheSeedIsNotWaitedFor`.

**Cost.** Such a room is visited at each change, as any with a replica behind.
