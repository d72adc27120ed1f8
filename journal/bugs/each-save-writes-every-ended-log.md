# Each save of a room wrote every log that it ever had

**Found by.** A model that read the store for costs that grow with age.

**How it showed.** 200 saves of one live log wrote 2.2 MB to the index beside 100 ended logs, and 22.6 MB beside 1,000.

**Cause.** Only runs that another had succeeded lay apart. With pod names none is ever succeeded.

**Fix.** From level 4, a room with 64 runs or more keeps them all in a base, and a save writes those that differ from it. The base is written again once the saves since have cost as much, or a quarter of it has changed.

**Test.** `TestASaveDoesNotWriteTheLogsThatHaveEnded`, which fails without the fix. `TestTheIndexHasARoomsRunsAsTheyWereLastSaved` holds the index to the memory through claims, restarts and an upgrade.

**Cost.** A change of the index's format, and 8 bytes of memory for a run. A save still encodes every run to find those that differ.
