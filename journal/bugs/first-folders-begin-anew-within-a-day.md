# First folders begin a second cluster within a day of `init`

**Status: a limit.** Found by the model that fixed [a wider bug](first-folder-answers-and-acknowledges-alone.md).

**How it shows.** On the first day, the first nodes come back from their first folders on restarted machines. They say that a saved room doesn't exist.

**Cause,** by reading. With no disk and no memory, they can't tell this from a first start, which needs no `admin begin` on that day.

**No fix** keeps the released steps for a new cluster: [the two starts read the same bytes](../proving-a-disk.md#what-no-program-can-tell).

**What is said.** "No such room was found" is true in both pasts: `TestFirstFoldersOnTheFirstDaySayOnlyThatNoRoomWasFound`.
