# Backlogs and proofs held up other rooms' alarms

**Found by** the long day with old rooms, whose past the sweeper had yet to sweep. It listed 102 to 225 of about 320 splits.

**Cause.** By reading: all visits and proofs share the cores equally. A backlog's first eight slices ran in the busy lane, and a calm room's all in the lanes for marks, dozens at once. A proof that outlasted 30 s gave its place to another, so those piled up too.

**Fix.** Beside a stream, a backlog goes on only in its own lane. With no time to spare that has one worker for every eight cores, and two proofs go on. Rooms whose records differ, short backlogs and a room's newest incident go first.

**Tests.** `TestBesideAStreamFewBacklogsGoOnWhileRoomsWait` and `TestWithNoTimeToSpareFewProofsGoOn`.

**Cost.** Under overload, backlogs and kept cases take longer. A split in a room whose past is unswept still waits for that.
