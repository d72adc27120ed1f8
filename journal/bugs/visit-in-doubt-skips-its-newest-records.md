# A visit in doubt skipped its newest records, and called the room clear

**Found by** the stream's audit, once the stream went on beside a split: at least 5 of 2,010 generated rooms.

**How it showed.** The stream raised a doubt, the visit listed nothing, and the room went back to the stream with its split unlisted until some later visit.

**Cause.** While many events wait for a stalled replica, a visit puts off a few new records. It still made its listing, of the old ones, and said that it had read all.

**Fix.** A visit in doubt puts off no record.

**Test.** `TestAVisitInDoubtTakesItsFewNewRecordsThoughManyWait`.

**Cost.** Such a visit goes through all that waits.
