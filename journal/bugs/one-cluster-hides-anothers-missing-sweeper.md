# One cluster hides another's missing sweeper, and a pod that never starts fires nothing

Status: fixed

**Cause.** `SplitpointNoSweeper` took the maximum over all clusters. Four other rules also made one alert of all, so one that already fired for staging told nobody of production. `SplitpointSweeperDown` needed an earlier sample from the same address, which a replacement pod doesn't have.

**Fix.** Each such rule groups by `namespace`, and the other goes by the job's `up`.

**What is left.** A pod that is never scheduled is no target. Beside another sweeper, no rule here can tell that from a smaller deployment.

**Tests.** Two cases in `deploy/alerts_test.yml`, which `promtool` failed before.
