# Testers' scripts that are left out

Each demands what the product now refuses on purpose. Each passed once with the one step added that the changelog asks of users.

| Script | What it lacks | Why |
| --- | --- | --- |
| D28 | `--give-up-zones` on its drain | No change ends saving in two zones unasked. |
| L26 | `admin begin` | Empty nodes from an older release's `init` can't tell a first start from a total loss. |
| F18, `page-command` | `SPLITPOINT_REDUCER` in its shell | An alert quotes no reducer's command, which may hold secrets. |
