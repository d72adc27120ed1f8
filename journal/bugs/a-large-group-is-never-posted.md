# A post that is too large for its receiver is retried whole for ever

Status: fixed

**Found by.** A model tester of the clients and connectors, by reading; shown by a test of the sweeper.

**How it showed.** A group of 1,000 splits was never posted to a receiver that takes 100 at once.

**Cause.** Each retry had the whole group.

**Fix.** After an answer of 413 that post is tried again in halves.

**Test.** `TestAGroupThatIsTooLargeForItsReceiverIsPostedInParts` in `internal/debug/sweep`.

**Cost.** A receiver that gives another status for a large post is still retried whole, and `SplitpointWebhookStuck` pages.
