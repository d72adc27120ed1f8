# `--until` on another replica's position passed over a gap at that very cut

Status: a stated limit

Fixed for gaps, and for live or unreachable tails. The residue is undecidable, with two pasts.

**Found by.** The property test of withheld records, in 1 of 5,000 generated rooms. It fails on 9d1693f too.

**How it showed.** `cat --until` exited 0 without a restore that lay at the bound's cut, and whose record was lost. A repeat or a check there was missed too, and `bisect` agreed over it.

**Cause.** `Holding` in `scope/until.go` ended the range once a log had all the cut's events, though only its next record proves that no more lie at that cut.

**Fix.** A gap or an unreachable tail that follows a record at the cut is the part's `Edge`. The readers refuse for it, `bisect` doesn't agree, and an export keeps it. A live log that ends at the cut is flushed first.

**Test.** `TestBounds` in `internal/cli`: "a gap at the cut" and "a gap at the cut after a restart, a rollback and a split".

**Cost.** An `--until` at the last cut before another log's gap gets no `agree`, and one at the end of a live log waits for its flush.

**What failed on the way.** To refuse every verdict there breaks `TestRangesAndRefusals`, "lost after until", which demands the split. So a split is named, with a note on the gap. A repeat in that gap may rank before it.

**Residue.** A log that is silent from that cut on still counts as whole through it, and the report has a note that says so. A repeat that its dead recorder never sent leaves the same records as a healthy room, as `TestAnAgreementUnderUntilEndsAtASilentLogsLastRecord` shows. That room has to agree: `docs/recording.md` promises that `bisect --until` answers for what is saved of an open log.

To refuse both was tried, by adding `source.Silent` beside `source.Unreachable` in `Range.On`. It breaks that promise, and `TestRecordKeepsWhatCameBeforeABadLine`, for every idle room whose recorders have died.

**The ruling.** Under `--until`, a silent log that has all the cut's events ends at its last saved record, and the report says so.
