# `replica.save()` in a Yjs handler has the next loader blamed for a drift

Status: fixed

**Found by.** A model tester of the clients and connectors.

**How it showed.** A client's update waited for a peer's event. A handler of that event saved the document, and the healthy replica that loaded it was named for a `drift`.

**Cause.** The waiting parts are set aside while a peer's event and its handlers run, and `save` merged them into `state`. The event had made them applicable, so a load applied them, and `place` named no event for them.

**Fix.** Once the event is in the document, `save` first applies those parts, as this replica's next event.

**Test.** "a save in a handler of the event that a client's update waited for holds what its place names" in `integrations/yjs/test/documents.test.ts`, for five kinds of handler.

**Cost.** None known.
