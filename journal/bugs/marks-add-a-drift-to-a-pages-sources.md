# Marks made a page doubt a healing that an unswept one was sure of

**Found by** `TestShortCutsGiveTheOraclesAnswer`, in one of 1,500 rooms.

**How it showed.** In a room with no `from`, `--live` said `"healed":null` with marks and `false` without.

**Cause.** Marks hold the incidents of lanes that a page doesn't compare. One of those had a drift that all of the page's lineages shared, and it made another place a rival source of a snapshot.

**Fix.** `firstDrift` leaves out such incidents, as `MayChangeSides` did.

**Test.** That test's seed 1029, which fails without it.

**Cost.** None.
