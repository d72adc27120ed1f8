# Installing

A release was one Linux archive and two systemd units. A platform team wants an image, a chart and a dashboard. No container runtime, Mac or Grafana was at hand, so each choice also went by what could be checked without one. [The manual](../docs/install.md#what-has-been-run) says what was.

## The image

| Option | |
| --- | --- |
| A Dockerfile, or ko | Not tried. One needs a builder, and the other a base image, and so a registry. |
| The program and a shell from BusyBox | Not tried. It adds a GPL program for each architecture, and a shell is no use without the reducer's own runtime. |
| The program alone, by go-containerregistry | Chosen. It is a module of its own, so a recorder's build doesn't see it. |

So sweepers run the team's image, with the program copied in. The chart refuses reducer flags without one, since they would otherwise fail only at the first event. A whole release took 4 minutes on a busy machine, and 10 of CPU.

## A node's folder

A node rewrites `node.json`, a Secret is read-only, and the image has no `cp`. `node --from FILE` writes the file once and durably, and refuses a volume that another cluster or node has left. A lost volume thus comes back as the node's oldest backup, which it already knows how to refill. The test wipes all three in turn under a live recorder, and counts the events. The Secret keeps the first map, so `TestNewVolumesRefillFromTheFirstNodeFilesUnderALaterMap` starts a zone from cfadaba's files after `admin upgrade`, and another after a node's removal.

## The chart

| Question | Chosen | Rejected |
| --- | --- | --- |
| Zones | A StatefulSet for each | One, spread over the zones: the map names a node's zone before the scheduler picks one, so all copies could lie in one zone unnoticed. |
| Upgrades | `OnDelete`, and a printed loop | Rolling updates: three sets roll at once, which stops capture. |
| The disruption budget | One, with `minAvailable` | One a zone, which allows three evictions at once. |
| Credentials | `init` on the operator's machine, by the chart's notes | A hook, which needs rights to Secrets and leaves the authority in Kubernetes. Values, which Helm keeps in each revision. |
| A sweeper's readiness | Its port | `/readyz`, which one failing room turns to 503. |

## The checks

The chart's test runs the rendered notes in bash and the rendered arguments as processes, with paths and ports replaced. So a flag, a Secret's key or a host name that doesn't match fails it. It can't see a misspelt Kubernetes field, so the chart was also installed once on a real API server, controller manager and scheduler, with made-up machines.

A query for a misspelt metric is valid and empty. So each of the dashboard's 28 must give data, and ten panels must also have the right value, or one above zero.

CI takes Helm from conda-forge, since it has two cores to compile it on.
