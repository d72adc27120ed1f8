# An event that its reducer rejected was recorded as applied

**Found by** a model tester of hosts. A healthy room split, or was refused as `reducer`.

**Cause.** `Log.apply` recorded in a `finally`, and had put the event in the cut beforehand.

**Fix.** An event joins the cut as it ends. One that threw `Rejected` and changed nothing is no event. Any other throw is still recorded, since leaving it out would be a false skip.

**Test.** "an event that was rejected and changed nothing is no event". The find's script passes.

**Cost.** A replica that rejects what its peers apply now shows as having skipped it.
