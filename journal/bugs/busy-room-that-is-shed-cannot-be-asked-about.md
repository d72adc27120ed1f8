# A busy room that is shed can't be asked about (open)

**Found by** a model tester of overloads (O4).

**How it shows.** Past capacity, a room with 660 events a second on values of 2 KB is refused as `unflushed`, however often it is asked about.

**Cause,** by reading. While anything is shed, all of a recorder's streams share a window of 1 MB, also one that a question has promoted. That counts whole records, though short ones travel.

**Tried.** Nothing yet.

**Test.** The script `edge/busy-room-that-is-shed-cannot-be-asked-about`, which `TestExpectedFailures` in `internal/lab/known` runs.
