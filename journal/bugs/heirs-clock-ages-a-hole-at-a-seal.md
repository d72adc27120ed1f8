# An heir's fast clock aged a hole at its seal

**Found by** a model tester, as a lead.

**How it showed.** A replica moves while a parent is late, to a server whose clock is fast, and that one is sealed. `bisect` named a skip.

**Cause.** The hole's age was one log's time less another's.

**Fix.** One of the two logs must also prove that age by itself.

**Test.** `TestAnHeirsFastClockAgesNoHoleAtItsSeal`, seen to fail without the fix.
