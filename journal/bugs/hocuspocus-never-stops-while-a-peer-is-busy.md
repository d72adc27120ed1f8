# Hocuspocus: a server never finishes stopping while another server's users edit one of its documents

**Found by.** A model tester of the connectors.

**How it showed.** A server with no clients was still running 45 s after SIGTERM, while another server's users typed.

**Cause.** Each peer's event scheduled a store, and Hocuspocus never unloads a document while one is due.

**Fix.** The extension applies peers' events under the origin that Hocuspocus keeps for its Redis extension, and knows its own transactions by identity. It stores once more at the unload if peers have changed the document.

**Test.** `servers.test.ts`, "a server stops while a peer's users go on typing...", with real servers. It failed without the fix, and the find's script now passes.

**Cost.** A server whose own clients are idle stores only at the unload.

**What failed on the way.** Without that last store, a server's earlier store could overwrite a peer's fuller one for good.
