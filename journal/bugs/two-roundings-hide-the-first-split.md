# Two roundings hid the first split

**Found by.** A model tester.

**How it showed.** In a room with decimals of 17 digits and recorders of two releases, a later event or a drift was named.

**Cause.** The judge excused a difference of rounding, and the key then stayed different, so a real fault on it had no equal inputs.

**Fix.** [One rounding for the room](../printed-doubles.md#one-rounding-for-a-room).

**Test.** `TestRoomsOfTwoRoundingsGetNoWrongAnswer`.
