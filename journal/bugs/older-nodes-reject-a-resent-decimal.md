# Older nodes rejected a decimal that a new recorder sent again

**Found by** a model tester, as a loss that came with [exact decimals](../printed-doubles.md).

**How it showed.** A new recorder gave an old one's last lines again, to nodes of 98968dba. It was told of other content, and dropped the rest of the log.

**Cause.** The request has the rounded form's digest in a field that those nodes don't read.

**Fix.** Below level 3, a record that has two forms and differs in one is asked about in the other.

**Test.** `TestOlderNodesTakeADecimalAgainFromANewRecorder`, seen to fail without the fix.
