# Openings that timed out together were made again together, for ever

Status: fixed

**Found by** a model that read the recorder's code.

**How it showed.** With slow links between the nodes, a recorder that opened 1,000 logs at once had saved nothing after five minutes.

**Cause.** A node gives its peers 8 s for their part in a call. The recorder halved a call that was too large, but made one that had timed out again with the same logs.

**Fix.** A call that fails for all its logs after over 4 s halves the size of the next, down to 64 logs. Each quick one doubles it again.

**Test.** `TestOpeningsThatTimeOutTogetherAreMadeApart` in `internal/capture/node`.

**Cost.** After an outage the first few calls are smaller.
