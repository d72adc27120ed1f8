# `bisect --hash` said "behind" while the faulty record was unflushed

Status: fixed

**Found by** a model tester that checked clients' histories.

**How it showed.** With its recorder paused, b took an event and wrongly kept its state. The page's hashes gave `agree: b lacks event a:6`, and `b misapplied` once the recorder went on. A gap in that record's place did the same.

**Cause.** The search ended as soon as both hashes were found, though one lay at the last saved record of a silent log, and so could recur in what was missing.

**Fix.** The thorough search that follows a `behind` waits for silent recorders and calls the roll. If the record right after the state that lacks events is still missing, the answer is a refusal, unless `--around` is no later than that state. A sealed log's end doesn't count as missing.

**Test.** `TestAHashIsNotBehindIfItsNextRecordIsMissing` in `internal/cli`.

**Cost.** A `behind` waits for silent recorders. A replica that really was behind, and whose recorder died just there, is now refused: its records are the same.
