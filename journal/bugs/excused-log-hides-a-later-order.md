# An excused log hid a later split of order

**Found by** the stream's audit, once it had lost servers: 1 of 3,600 generated rooms.

**How it showed.** A stalled replica had an event that another applied only later, in another order. A sweeper that visits listed that, and the stream asked for no visit.

**Cause.** Once a visit had found the room clear, the stream no longer waited for the stalled log. The two never have the same events, so only a replay compares them.

**Fix.** Each later record of an event that such a log has is a doubt.

**Test.** `TestAnEventOfAnExcusedLogIsADoubtWhereItComesLater`.

**Cost.** One more visit in such a room.
