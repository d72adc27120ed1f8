# The systemd units served metrics to any host

Status: fixed

**Found by** a model that reread the project's records.

**How it showed.** With the units as shipped, ports 7401 and 7402 answered every interface with no credential. That gave away the nodes' names, load and health, and let any host take the endpoint's 64 connections.

**Cause.** The program's default is a loopback port, which was the reason for needing no credential. The units overrode it.

**Fix.** They give a loopback address, which `METRICS_ADDR` in a file under `/etc/splitpoint` replaces.

**Test.** `TestTheUnitsServeMetricsOverLoopbackUntilToldOtherwise` in `internal/cluster/monitor`. It reads the units, and doesn't run systemd.

**Cost.** Whoever copies the units again and scrapes from another host must set that variable.
