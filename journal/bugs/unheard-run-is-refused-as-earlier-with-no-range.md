# An unheard run was refused as `earlier`, with no range

**Found by** a model tester of late runs (T14).

**How it showed.** A healthy room with a run on a cut-off server is refused as `earlier`. The refusal names neither a range nor that server.

**Cause,** by reading. The restore after that run fits no record, and that doubt is returned before the roll is called.

**Fix.** A doubt over what came before a lineage's records calls the roll, if that lineage begins at a place which some recorder hasn't vouched for. If one is silent, the refusal is `unflushed`, and names the place and the server.

**Test.** `TestARestoreThatOnlyAnUnheardRunExplainsNamesItsPlaceAndServer`.

Two older tests had demanded `earlier` beside a silent server, and now demand `unflushed`.

**Cost.** Such a refusal waits for a roll call. An export that was made with no roll call still says `earlier`.
