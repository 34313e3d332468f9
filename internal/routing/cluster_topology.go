package routing

import "github.com/gendry-freight/reprise/api/reprisev1"

// GetTopology returns the cluster's ID and the addresses that r calls. The caller must not modify it.
func (r *Router) GetTopology() *reprisev1.Topology { return r.config.Topology }
