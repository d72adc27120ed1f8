# A throw hid an order split

**Found by** a model tester of this round's fixes.

**How it showed.** A sale threw on the replica that had removed its item first. `bisect` agreed in a busy room, and refused a quiet one.

**Cause.** A replay that threw counted only if it was the very record that it was made from. So the other order was unknown, and so was any replay on a copy with other keys.

**Fix.** A copy remembers its record. On the record's inputs a throw must give the recorded outcome. On others it counts if the reducer reproduces the record.

**Test.** `TestAnEventThatThrowsInOneOrderIsAnOrderSplit` fails without the change. The tester's script passes.

**Cost and what is left.** One pointer in each entry. A reducer that throws on inputs which no replica had, where a replica wouldn't, is believed like any other wrong reducer.
