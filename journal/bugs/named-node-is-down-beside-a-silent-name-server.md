# `status` called a named node down beside a silent name server

**Found by** a model tester of the fixes, on real processes.

**How it showed.** Two nodes had addresses and the third a name. With the first of two name servers silent, `status` exited 3.

**Cause.** [No command waited](silent-name-server-stops-admin-and-status.md) for a name that a quorum didn't need, and only one node got each lookup's answer.

**Fix.** `status` waits for all names, and nodes of one host share the answer.

**Test.** `TestNamesThatWereAwaitedNeedNoMoreLookups`, and the tester's script.

**Cost.** With no name server at all, `status` waits until the resolver gives up.
