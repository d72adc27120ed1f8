# `serve` quotes the reducer's command from a case

**Found by.** A model tester of the alerts.

**How it showed.** With `--mask-values`, a page showed the command and its secret from a case that eaa506e6 had kept, or that `bisect --case` had written.

**Cause.** Recalling a case printed the stored name of its reducer.

**Fix.** A kept or served case names no command. A first try hid it from `bisect` on one's own file too, which an acceptance test rightly refused.

**Test.** `TestAServedCaseDoesNotQuoteItsReducersCommand`, seen to fail without the fix.

**Cost.** The reader must know which reducer the room has.
