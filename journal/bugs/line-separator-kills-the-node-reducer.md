# On Node 24, U+2028 in a text crashed `serveReducer`

**Found by** a model tester of outside libraries.

**Cause.** `readline` ends a line there.

**Fix.** The package splits at newlines only. It was run on Node 20, not 24.

**Test.** "only a newline ends a request", in integrations/node/test. It fails at eaa506e6.

**Cost.** None. A user's own reducer that uses `readline` is still exposed.
