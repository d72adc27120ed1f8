# A real hash with a wrong position or replica was "nowhere in a history that is whole"

**Found by:** a model tester of pages

**How it showed:** `--hash a:4=H` got that, where H was at a:5.

**Cause:** The search looked only where the call said, and its error spoke of the whole history.

**Fix:** The error says where it looked, and searches once on all replicas to name the place.

**Test:** `TestAHashThatIsNotWhereItWasSaidToBeIsFoundElsewhere` in `internal/debug/inspect`.

**Cost:** One more search, for a wrong call.
