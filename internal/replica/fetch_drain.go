package replica

// DrainFetches is Leader.DrainFetches. It returns true if this replica does not lead.
func (r *Replica) DrainFetches() (isDrained bool) { return r.leader == nil || r.leader.DrainFetches() }
