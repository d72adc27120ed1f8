# A cascade over a damaged key hides a second fault

Status: open

**Found by** `bench week --seed 9202`, board 23: two pages in each of its weeks. `--export-missed DIR` keeps the board.

**How it shows.** One replica applies a vote twice. Then both delete that card's list, which ends the damage. The other's bad build leaves a comment of another card behind in that same deletion, and pages. `bisect` names the repeat, which is the earliest split, but says `healed: no`, and so leads the page with it. The two states differ only in the comment.

**Probable cause,** from the records and not traced in the code. The deletion reads the damaged card, so whatever it leaves different is taken for the first split's spread, and isn't judged as a split of its own.

**To try.** Damage has spread to a key only if the event is right on both sides, and the other key's difference accounts for it. Otherwise `healed` is null at most.

**Test.** None but the benchmark.
