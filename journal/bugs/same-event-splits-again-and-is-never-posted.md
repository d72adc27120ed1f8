# A room that is repaired, and splits again on the same event, is never posted

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A replica applied an event twice, was resynced, and applied it once more. `splits` listed both incidents, but the second was neither posted nor counted as new.

**Cause.** The ledger knew an incident by kind, event and replica alone.

**Fix.** It also has the time of the record that shows it, and a count among equals. A lasting split doesn't take the place of one that another record showed, and that has healed or left the list.

**Test.** `TestAnEventThatSplitsARoomAgainIsPostedAgain` in `internal/debug/sweep`.

**Cost.** Three optional fields in the ledger, whose version is still 3, and a write of it when a split heals. A second incident that an older sweeper had listed is posted once after the upgrade.

**What failed on the way.** A count alone would post the second incident again when the first expires.
