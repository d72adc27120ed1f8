# A Date that only a replay met split a healthy room

**Found by.** A model tester of recorders and packages.

**How it showed.** A room with a replica that was behind got a lasting `order` split.

**Cause.** A doubt was sent as a throw, which counts on other inputs than the record's.

**Fix.** It is sent as a throw that went beyond its keys, which never counts there. An event that leaves a Date or an instance is marked too, since in another order it would meet one.

**Test.** "a date splits no healthy room, beside a text like it or in an order that no replica had", which failed without the fixes.

**Cost.** An order split whose replay depends on a Date, or looks for a member that an instance may have had, can be refused.
