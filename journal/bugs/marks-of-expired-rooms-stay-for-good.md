# The marks of expired rooms stayed in the index for good

**Found by** a model tester of full disks. In its soak a room left 1.32 KB on each home, of which the sweeper's last mark was 905 bytes.

**How it showed.** The index grew with all rooms ever seen, until the disks were full. This is the marks' part of [that bug](expired-rooms-stay-in-the-index.md).

**Cause.** The last visit to a room took the content out of its book, and stored the rest as lasting.

**Fix.** A visit deletes all of a room's marks if every log has ended and expired, the pass has found nothing, and the listing is blank. A later visit stores none. A room that had any split keeps its marks, even if that has healed: only they know that a replica differed, or that a drift which the running hashes still show is gone.

**Test.** `TestARoomThatHasWhollyExpiredKeepsMarksOnlyIfItHadASplit`, which also loads each room again.

**Cost.** None in answers. A node that is down at that moment keeps its copy. So does a room with a log that never closed and isn't sealed.
