# An instance that was never converted cast doubt

**Found by.** A model tester.

**How it showed.** A class with only `toJSON` made a `misapplied` event `disputed`, and an `order` split a refusal.

**Cause.** An event was marked if it met an instance that would convert otherwise than its JSON.

**Fix.** It is marked only if the event looks up one of the instance's converters, which getters note while it runs.

**Test.** "an instance that is never converted casts no doubt, and is left as it was".
