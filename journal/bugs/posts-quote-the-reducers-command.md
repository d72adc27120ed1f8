# Alerts carried the reducer's command

**Found by** a model audit of the documented limits (A12).

**How it showed.** A secret in `--reducer-cmd` reached the webhook.

**Cause.** An alert's command was built from the sweeper's own flags.

**Fix.** The command names variables of the reader's shell.

**Test.** `TestAnAlertsCommandQuotesNoReducerCommand`

**Cost.** The reader must set `SPLITPOINT_REDUCER`, or use the link.
