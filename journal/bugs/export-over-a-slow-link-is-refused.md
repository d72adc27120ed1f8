# An export over a slow link stalls, or is refused

Status: fixed

**Found by** a model tester of a fleet.

**How it showed.** At 5 Mbit/s, a room of 12 MB had fetched 42 MB after 70 s, and written no file. At 3 Mbit/s it was refused as `unavailable`.

**Cause.** A read asks the next holder while the first one's reply is still arriving. Three copies then share the link, and all pass the call's 30 s.

**Rule.** [Nodes race only for a reply's first byte](../an-incident-spares-the-service.md#a-thin-link), and a call lasts while its bytes come.

**Tests.** `TestAThinLinkCarriesEachRecordOnce`, `TestAnExportGoesOnAfterItsConnectionsDrop`.
