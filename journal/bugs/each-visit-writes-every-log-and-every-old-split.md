# Each visit wrote every log of the past, and wrote up every old split

**Found by** a model that counted what visits read and write at two ages of a room.

**How it showed.** After 2,000 moves to new names, each visit stored a book of 125 kB. With 102 healed splits, four visits to a room that had left the sweeper's memory read 148,000 records.

**Cause.** The book was one value, with an anchor, a clock and a link for each log that the room ever had. A listing's write-ups were kept only in memory, and each takes thousands of records around its split.

**Fix.** Those rows are stored as edits to a base (`marks/table.go`). The stored listing says which findings its healed splits are of (`listing/write_ups.go`). [What still grows is listed here](../visits-by-what-is-new.md#what-still-grows).

**Tests.** `TestABookOfManyLogsStoresWhatHasChanged`, and "many splits have healed" in `TestAVisitAndAQueryCostNoMoreAtTenTimesTheAge`.

**Cost.** A query in a room with more than about 50 logs makes a second read for its marks. If the nodes lose the base, queries do without marks until the sweeper stores the next: at its first save once the old one is five minutes old.
