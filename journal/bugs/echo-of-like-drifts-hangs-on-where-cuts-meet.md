# Which of several like drifts own hashes echo depends on where cuts meet

**Status: open.** Found by the campaign: `whole/shared_faults_of_any_kind`, seed 150000192.

**How it shows.** Four of five replicas drift alike, and all give own hashes. The culprit is the same with and without padding, and has `healed: null`. But only the padded room names a `lasting` split. In the shrunk room, padding turns `null` into `true`. The judge accepts each answer by itself, yet no answer may depend on a distance.

**Cause.** A difference in own hashes is put down to the drift at the first cut that two logs share, and padding adds such cuts. That drift inherits the echo's doubts, and an echo that lasts keeps any other split from being named as `lasting`.

**Not tried.** To give an echo to every drift that explains it, or to name `lasting` beside every `null`. Either changes many answers. [A narrower rule](healing-of-like-loads-hangs-on-where-cuts-meet.md) covers only a witness that has left.

**To see it:** `SPLITPOINT_OPEN_BUGS=1 go test ./internal/lab/truth -run 'TestOpenSpecimens'`
