# A bad build in 100 large rooms took a sweeper past its memory

**Found by** a model tester of access and tenants (A7).

**How it showed.** It passed 6 GiB in 23 s.

**Cause.** Only what rooms keep was budgeted, and slow visits made way for more.

**Fix.** A visit books memory for the keys of the states that it reads, and for a listing, and waits its turn if there is none. The script's peak was 2.6 GB.

**Test.** `TestVisitsOfLargeStatesTakeTurnsAndHoldUpNoSmallRoom`

**Cost.** Large rooms wait for each other: 37 of the 100 were listed after 55 s, on a loaded machine. The bytes for a key are an estimate, and a visit that waits holds what it has just read.
