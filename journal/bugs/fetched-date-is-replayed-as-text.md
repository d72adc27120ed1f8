# A fetched `Date` was replayed as text (open in part)

**Found by** a model tester of the readers' fixes (X83).

**How it showed.** A bad build had lost a check against a `Date` in another key. `compare` said `reproduced`, and `rebuild` kept the damage.

**Cause.** A record's marks covered only the values that its event had read, so a key that was fetched came with none. And where a mark did cast doubt, the guess was the outcome on the text, which is just what a build without the check records.

**Fix.** A log notes each field that has held a `Date` in any of its values, as it restores or writes them. Every event's form names those fields, up to eight, and its payload's. The reducer command runs the event with them as well. If that changes the outcome, it answers with this one, as a guess. So the damaged room is refused, and an undamaged one is reproduced.

**What else was weighed.** To doubt every fetched text that looks like a date needs no record, but refuses the mending of rooms that keep their times as texts. The marks of the record that gave the key don't tell, since a write that reads nothing has none.

**Test.** "a build that has lost a check against a Date in another key isn't reproduced, nor is its damage rebuilt", for keyed and immutable logs. Both commands exited 0 without the fix. The tester's script wasn't at hand.

**Cost.** Nine bytes of each event's build for each such field, and one more run of each replay, in logs that have held a `Date`.

**Fixed later: instances.** A log also notes the shapes of the instances that it has held, up to eight. If a replay asks a value of such a shape for a member that it lacks, its answer can't even confirm the record. For listed keys, as all are in a Redux state with an instance, [only hidden members count](optional-field-of-an-instance-refuses-a-healthy-room.md). "a build that has lost a check against an instance of a class isn't reproduced" was expected to fail. It costs eight bytes of each event's build for each shape, and one more run.

**Fixed later: methods.** Where the record lists an instance, a replay that called a method broke off, and so fitted a record in which nothing changed. A run that looks for a member which such a value lacks, and ends in a `TypeError`, now confirms nothing. "a fix that calls a method of an instance doesn't confirm ..." failed without that. A healthy event that calls a method and changes nothing is no longer confirmed, which it was by luck.

**Open.** v0.6's records name no fields and no shapes, and nothing else in them tells a `Date` from its text. "a Date that v0.6 recorded casts doubt" is expected to fail. And where the record lists an instance, a fix that asks `instanceof`, or calls a method with `?.`, can still fit a record in which nothing changed. The spy sees an `instanceof`, but not its class, and can't tell it from `instanceof Array` or `for ... in`. To count it would refuse the healthy rooms that use those.
