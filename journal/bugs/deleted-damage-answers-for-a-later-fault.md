# A page led with a split whose damage had been deleted

Status: fixed

**Found by** `bench week --seed 71`, in 1 page of 704 in each of its weeks. cfadaba has it too.

**How it showed.** A replica spoiled a card's title. A later event deleted the card's list, and the bad build left its comments behind. The page led with the title, as not healed, though the card was gone on both sides.

**Cause.** A comment had been added concurrently with the deletion, so neither record of the deletion lists it. A key that comes to differ with no split of its own was put down to every difference that the stretch touched, and the title was one.

**Fix.** `judge/spread.go`: a difference doesn't answer for such a key if replay shows that no event of the stretch treats another key otherwise because of it. At least one difference always answers, so replicas that end unequal still have a split that lasts. A stretch with a repeat, a skip or a lost event is left as it was. The replays run only where a key has newly come to differ, with two or more candidates. [A broader rule](a-cascade-hides-a-second-fault.md) has since replaced this one.

**Rejected on paper.** Letting a stretch's new splits answer alone would call the title healed where an event had copied it. That is the test's third case.

**Test.** `TestADifferenceSpreadsOnlyByAnEventThatDependsOnIt` in `internal/debug/verdict`.
