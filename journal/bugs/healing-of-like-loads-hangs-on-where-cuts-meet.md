# Which of two like migrations had healed depended on where cuts meet

**Found by** the campaign: `whole/each_migrates_in_its_own_time`, seed 150000096.

**How it showed.** A migration's drift had `healed: null`, and `true` once the room was padded. Neither was false, but no answer may depend on a distance.

**Cause.** Own hashes echoed whichever load first shared a cut with a replica that had left. An echo has no wrong side, so that replica counted as damaged, and a member with no record might have gone on from it.

**Fix.** `onlyWitnessesAnEcho`: a replica that left on the other side of the load casts no such doubt, as it casts none without own hashes.

**Test.** The room's specimen, in `internal/lab/truth/testdata`.
