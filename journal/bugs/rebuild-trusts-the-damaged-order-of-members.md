# `rebuild` trusts the damaged replica's order of members

**Found by** a model tester of the Node package.

**How it showed.** A bad build dropped a join, so a queue's members came in another order. A later event picked the first. `rebuild` kept that pick, and exited 0.

**Cause.** By then the rebuilt values equalled the record's again. So the replay had the record's order, and the reducer's guess confirmed the record. The order was the bad build's.

**Fix.** A rebuild notes each key that has been otherwise than recorded, and each that is written from one. A guess on such a key is a refusal.

**Test.** `TestARebuildLetsNoGuessConfirmARecordOfAMendedKey` in `internal/cli`, which failed without the fix. The script passes.

**Cost.** A room is refused if any guessed event follows a mend of its keys, even where the order came out alike, as in the script's control.
