# A late run in the middle of a visit cost all its marks

**Found by** a model that read the code, after one old room of a long day had been passed again whole. That case wasn't traced, so it may have had another cause.

**How it showed.** In a test of 8,000 events with 100 new ones, one read that failed for an outdated head made the visit fetch 24,000 records, and a query 27,000.

**Cause.** A pass took that failure as it takes expired records: it tried ever earlier snapshots under the same head, down to the room's beginning. A second such failure discarded the book.

**Fix.** The pass gives up at once. The visit or the query takes a new head, to which the book is fitted. A second failure fails the visit, and leaves the stored book alone.

**Test.** `TestALateRunDuringAVisitOrAQueryCostsNoMarks`.

**Cost.** A visit that two late runs overtake is tried again later.
