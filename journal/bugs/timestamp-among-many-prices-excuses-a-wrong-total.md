# A timestamp among many prices excused a wrong total

**Found by** a model tester of [the bound on replays](rounded-input-convicts-a-sound-replica.md) that brought it.

**How it showed.** A key held 100 prices and a total, the reducer used decimals, and the payload had a fractional timestamp in milliseconds. A total that was 1.00 off was `undecided`, `compare` refused, and `rebuild` printed nothing.

**Cause.** The unread timestamp made a miss of up to 1.8 worth a second look. With so many inputs, that only asked whether any last digit mattered to the reducer, and those of the prices did.

**Fix.** Other last digits must move the outcome by a thousandth of the miss. Since changes can cancel, each input that is large enough for the miss is also changed alone, and then any movement counts. With over 64 such changes the old rule holds.

**Cost.** Up to 64 more replays of such a record. If the reducer stores that timestamp, the fault is still only refused.

**Test.** `TestALargeInputAmongManyExcusesAMissOnlyIfItsLastDigitsMatter` in `internal/cli` failed without the fix. The tester's script passes, and so do seven earlier ones on rounded numbers.
