package protocol

import "example.com/splitpoint/internal/cluster"

// Begin is an admin's word that the cluster has no past, and no nodes but those of the map.
var Begin = method[None, None](246, "begin", cluster.RoleAdmin, 16)
