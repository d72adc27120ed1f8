# A disk that froze during recovery stopped the saving of every log

**Found by:** a model tester of the clients

**How it showed:** A record of another room waited for the thaw.

**Cause:** The pump's goroutine wrote an orphan's words to its file, and deleted that.

**Fix:** Another goroutine writes them, and is waited for 0.1 s once. Deleting has a goroutine too.

**Test:** `TestAnOrphanGoesOnWhileItsDiskIsFrozen` in `internal/send/spool`. It uses the new code's own fields, so only the find's script was seen to fail without the fix.

**Cost:** A hand-over between goroutines for each word.

**What failed on the way:** Not waiting at all was dropped on paper: two recorders that share an orphan with no memory see each other's words only in the file.
