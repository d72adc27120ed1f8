# `--until TIME` passed over a gap in which the clock had stepped back

**Found by** a model that read the code.

**How it showed.** `bisect` agreed, though the lost record had a time in the range and was wrong.

**Cause.** Any later record was taken to prove the gaps after it outside, even where the record after a gap was older than the one before it.

**Fix.** Such a gap lies inside every earlier `--until` time.

**Test.** `TestBounds` in `internal/cli`, "a gap in which the clock stepped back".

**Cost.** Two more records are read for each later gap. After such a gap only a position bounds the range before it.

**What failed on the way.** `export --until POSITION` then never ended, as it sought a time before all of the log's rest. It now vouches for no time.
