# A longer retention revived an expired incident

**Found by** a model tester, as an untraced lead.

**How it showed.** After the retention was lengthened, and while no sweeper ran, `splits` listed expired incidents as current.

**Cause.** It held an incident's age against the new retention, though what had expired stays so. Recalling a kept incident did the same, and so did a node in taking keys and values off a notice that no sweeper renews.

**Fix.** All three go by `Map.RetainedSince`.

**Test.** `TestALongerRetentionRevivesNoExpiredIncident` in `internal/debug/sweep`, for the first. It costs nothing.
