# A second sign-in got a bare 405

**Found by.** A model tester of access and of `serve`.

**How it showed.** The form was sent from a second tab.

**Cause.** A cookie let the request past the door, to routes that are all GET.

**Fix.** The door answers every POST.

**Test.** `TestSigningInLeadsBackToThePageWithoutTheToken`, which had demanded the 405. It failed without the fix, and the script now passes.

**Cost.** None.
