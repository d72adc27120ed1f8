# For one missing list item, `serve` listed 100 paths of sound items

**Found by:** a model tester of pages

**How it showed:** b lacked the first of 31 cards, and nothing said so.

**Cause:** The page compared lists index by index.

**Fix:** It lines their items up first, as the command does.

**Test:** `TestADiffNamesOnlyTheItemThatAListLacks` in `internal/debug/serve`.

**Cost:** None that was measured.
