# An event of a log that had left raised no doubt where it came later

**Found by** reading: `calm.dismiss` lacked what `Excuse` does. It was shown on the stream's comparison alone, and no missed split on real processes.

**How it showed.** `b` applies an event, closes and leaves the lists. `a` then applies another event on that key, and `b`'s after it. The two never meet, so only a visit can judge them, and the stream asked for none.

**Fix.** A log that is dismissed marks its unsettled events, as one that is excused does.

**Test.** `TestAnEventOfALogThatHasLeftIsADoubtWhereItComesLater`.

**Cost.** A visit where such an event comes over 14 s after that log's last record.
