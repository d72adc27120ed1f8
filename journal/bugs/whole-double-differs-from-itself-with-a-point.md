# A whole double differs from itself with a point (open)

**Found by** a model tester of reports (T9).

**How it shows.** One replica prints a double above 2^54 as `36028797018963992`, and another as `36028797018963992.0`. The healthy room is `undecided`, and `compare` refuses it. It [used to convict one of them](two-prints-of-a-double-convict-a-replica.md).

**Cause.** The second is stored as the double's shortest form, `36028797018963990`. Two whole numbers that really differ leave the same records.

**Why it is open.** No canonical form serves all four spellings. Call them A `…992`, B `…992.0`, C `3.602879701896399e16` and D `…990`. Exact decimals want A = B and C = D, and one double wants B = C, so A = D, which would hide a fault in 64-bit numbers. Keeping B exact only moves the refusal to B beside C. An `agree` needs a mark that the number had a point, and every comparison of hashes to allow for it. That wasn't built.

**Test.** `TestAWholeDoubleEqualsItselfWithAPoint` in `internal/cli`, expected to fail.
