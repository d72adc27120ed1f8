# A plain drift of a whole state was refused

**Found by.** A model tester of the fixes on verdicts.

**How it showed.** With no snapshot, a drift was `undecided` over an event that both replicas had recorded alike. A fix had caused it.

**Cause.** The search for unreplayed events went back one too far.

**Fix.** An event that found and left the same hashes on both sides needs no replay.

**Test.** `TestAnEventThatBothRecordedAlikeHidesNoDrift`, which fails without the fix.

**Cost.** None.
