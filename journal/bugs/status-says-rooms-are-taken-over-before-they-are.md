# `status` said that rooms were taken over before they were

**Found by.** A model tester of the admin commands.

**How it showed.** It said so while 22 of 40 had two copies.

**Cause.** It went by the map alone.

**Fix.** It asks `Statuses.HaveSettled`, and gives that as `taken_over`.

**Test.** `TestALossIsNotedUnlessTheNodesRoomsAreSeenElsewhere` covers that rule, and only the script, which now passes, covers the words.

**Cost.** None.
