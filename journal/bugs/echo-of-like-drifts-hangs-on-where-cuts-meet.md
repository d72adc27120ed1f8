# Which of several like drifts own hashes echo depends on where cuts meet

**Found by** the campaign: `whole/shared_faults_of_any_kind`, seed 150000192.

**How it shows.** Four of five replicas drift alike, and all give own hashes. The culprit is the same with and without padding, and has `healed: null`. But only the padded room names a `lasting` split. In the shrunk room, padding turns `null` into `true`. The judge accepts each answer by itself, yet no answer may depend on a distance.

**Cause.** A difference in own hashes is put down to the drift at the first cut that two logs share, and padding adds such cuts. That drift inherits the echo's doubts, and an echo that lasts keeps any other split from being named as `lasting`.

**Fix.** An echo no longer keeps another split from being named as `lasting`. Which drift inherits an echo's doubts is unchanged, and neither the whole room nor its specimen now shows a difference in `healed`.

**Test.** The specimen `whole-shared_faults_of_any_kind-150000192`, which failed before.
