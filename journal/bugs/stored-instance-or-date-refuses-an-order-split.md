# A stored instance or Date got an order split refused

**Found by.** A model tester of the fixes to the packages.

**How it showed.** A reducer that only stored such a value had a plain `order` split refused as `undecided`.

**Cause.** A regression: an event was marked for any value that it touched or left.

**Fix.** Only keys that its reducer reads count.

**Test.** "an event that only overwrites a date or an instance isn't marked".

**Cost.** A reducer that does read such a value can [still be doubted needlessly](replay-meets-a-date-and-splits-a-healthy-room.md).
