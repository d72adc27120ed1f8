# Two clusters took each other's rows

**Found by** a model tester of outside assumptions (Z15).

**How it showed.** With one database for two clusters, each opened the other's runs, and refused healthy rooms until a seal.

**Cause.** A row named no cluster.

**Fix.** A row's id ends in a hash of its cluster's, and a recorder reads past those of others. v0.6 ignores that ending, and its own rows still count for all.

**Cost.** 16 characters a row.

**Test.** `TestAClusterReadsNoOtherClustersRows` in `internal/send/registrar`.
