# An event that all replicas rejected got a healthy one named

**Found by.** A model tester of hosts.

**How it showed.** A concurrent event changed a key that the rejected one had read, and `bisect` named a `misapplied`.

**Cause.** A rejection is recorded late, since its id may come again. Its replay then got the key's new value.

**Fix.** Such a record has the build `(rejected earlier)`, for which `serveReducer` changes nothing. Recording it before the change was rejected: every retry would then be a gap.

**Test.** "a rejection isn't replayed on a value that has changed since", whose rooms were called `misapplied` without the fix.

**Cost.** If a peer applied that event, the split named no replica, until [a later fix](late-rejection-blames-the-reducer.md).
