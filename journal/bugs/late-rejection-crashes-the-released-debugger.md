# A late rejection crashed the reducer under the released debugger

**Found by.** A model tester of the last fixes.

**How it showed.** Servers recorded with the new Node package, while the debugger and the reducer were those of eaa506e6. `bisect` exited 2 with the reducer's `TypeError`, also in a healthy room.

**Cause.** A regression. A late rejection's payload is stored with the values that were read around it, and [only the new debugger unwraps it](late-rejection-crashes-the-released-reducer.md). The upgrade steps let the servers go first.

**Fix.** In the upgrade steps only: debuggers and sweepers, then the reducer's package, then the servers'. The old debugger still fails on such records.

**Test.** None in the project. The tester's script was run, on a local folder, before the upgrade and after each of the three steps. It named the right culprit each time, and agreed in the healthy room. With the servers first it still failed.

**Cost.** Debuggers and sweepers can't safely go back while such records are kept.

**Since.** [The package writes no such record](../rejections-in-order.md).
