# The Go recorder took an origin that isn't UTF-8

**Found by:** a model tester of the clients

**How it showed:** The JSON report named an event that didn't exist, and two different hashes became equal.

**Cause:** Only the parser of lines checked.

**Fix:** Origins in ids and cuts, whole hashes, own hashes and builds must be UTF-8, or the record is `ErrInvalid`.

**Test:** `TestTextThatIsNotUTF8IsInvalid` in `recorder`.

**Cost:** `Append` reads each origin once more. Hosts that give raw bytes must encode them.

**What failed on the way:** Nothing.
