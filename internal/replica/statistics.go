package replica

import (
	"github.com/gendry-freight/reprise/internal/engine"
	"github.com/gendry-freight/reprise/internal/pb/enginepb"
)

// Statistics counts what the replicas of one process have done.
type Statistics struct{}

// recordEntry is called for each applied entry that has a payload.
func (r *Replica) recordEntry(*enginepb.Entry, *engine.Result) {}
