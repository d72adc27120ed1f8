# A post said healed while a member was out of sight

**Found by** `splitpoint bench fleet`, once in about 45 small days. That day kept no export, and no later day repeated it: not even 600 faults under a sweeper that was stopped for 15 s at a time. So the cause below comes from reading the code. The tests reproduce the symptom, but nothing proves that it was that day's cause.

**How it shows.** One of three replicas is on a sick server. Of the other two, the right one is resynced from the wrong one. The sweeper posts `healed: true`, though the third differs from both.

**Cause.** A split that no match has mended heals when a side goes out of use. The third replica had no log yet, or seemed only behind, so it counted for neither side. `bisect` waits for such a replica or refuses, but a sweeper did neither.

**Fix.** While the damage is in use, a running replica that has yet to reach the culprit makes `healed` null. A cluster's sweeper also needs a record of each member, and a fresh vouch with no new restore behind it. It asks once for each split, and a later silence doesn't take that back.

**Tests.** `healing_unheard_test.go` in `internal/capture/node`, where all five rooms said `true` before.
