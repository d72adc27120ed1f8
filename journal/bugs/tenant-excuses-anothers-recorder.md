# A tenant could excuse another's recorder

**Found by** a model tester of access, by reading.

**How it showed.** In a test, a credential with a prefix took another tenant's recorder off the roll by naming its session.

**Cause.** A vouch was tied to no credential.

**Fix.** A node notes the prefix of a session's first call, and denies a vouch that names it from outside that prefix.

**Test.** `TestARecorderWithAPrefixSpeaksForNoOtherTenants`, which fails without the fix.

**Cost.** None. A node that the session hasn't called since its start can't tell, since the roll doesn't store prefixes.
