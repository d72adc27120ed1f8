# The released reducer got a healthy replica blamed for a right rejection

**Found by.** A model tester of the last fixes.

**How it showed.** Servers recorded with the new Node package, while the reducer was on that of eaa506e6. One replica rightly rejected a withdrawal, and recorded that after a deposit. It was named for `misapplied`, in place of the peer that had paid.

**Cause.** By reading: a command that ignores a request's `read` replays the event on the later values, and nothing in its answer shows that. The upgrade steps let the servers' package go before the reducer's.

**Fix.** In the upgrade steps only: debuggers and sweepers, then the reducer's package, then the servers'. No program enforces that order.

**Test.** None in the project. The tester's script was run with each of these:

| On the new release | Verdict |
| --- | --- |
| None of the three, or only the debugger | `disputed` at the right event, with no replica |
| The debugger and the reducer, or all three | `misapplied` on the faulty replica |
| The debugger and the servers, against the steps | `misapplied` on the healthy replica |

**Cost.** A reducer's package can't safely go back while such records are kept.
