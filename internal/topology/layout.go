package topology

import (
	"fmt"
	"slices"

	"github.com/gendry-freight/reprise/internal/platform"
)

// Layout says which groups a cluster has had. A restore keeps it.
type Layout struct {
	// GroupCount includes the added and the removed groups.
	InitialGroupCount, GroupCount int
	// RemovedGroups is ascending. They have no state and no running nodes.
	RemovedGroups []uint32
}

// ListGroups returns the groups that are not removed.
func (l Layout) ListGroups() (groups []int) {
	for group := range l.GroupCount {
		if !slices.Contains(l.RemovedGroups, uint32(group)) {
			groups = append(groups, group)
		}
	}
	return groups
}

func (l Layout) String() string {
	text := fmt.Sprintf("%d groups", l.GroupCount)
	if l.InitialGroupCount < l.GroupCount {
		text += fmt.Sprintf(`, with "added = true" from group %d on`, l.InitialGroupCount)
	}
	if len(l.RemovedGroups) > 0 {
		text += fmt.Sprintf(`, with "retired = true" in the groups %v`, l.RemovedGroups)
	}
	return text
}

// GetLayout counts only the retired groups as removed.
func (t *Topology) GetLayout() Layout {
	layout := Layout{InitialGroupCount: t.GetInitialGroupCount(), GroupCount: len(t.Groups)}
	for index, group := range t.Groups {
		if group.IsRetired {
			layout.RemovedGroups = append(layout.RemovedGroups, uint32(index))
		}
	}
	return layout
}

// ApplyLayout drops the groups beyond those of layout, and marks the added and the retired ones.
func (t *Topology) ApplyLayout(layout Layout) error {
	if len(t.Groups) < layout.GroupCount {
		return fmt.Errorf("the topology has %d groups, expected at least %d", len(t.Groups), layout.GroupCount)
	}
	t.Groups = t.Groups[:layout.GroupCount]
	for index := range t.Groups {
		t.Groups[index].IsAdded, t.Groups[index].IsRetired = index >= layout.InitialGroupCount, slices.Contains(layout.RemovedGroups, uint32(index))
	}
	return nil
}

// CheckLayout returns an error unless t can take the states of a restore with layout.
func (t *Topology) CheckLayout(layout Layout) error {
	if own := t.GetLayout(); own.String() != layout.String() {
		return fmt.Errorf("the topology has %v, but the restored data has %v; a restore cannot change them, so resize the cluster afterwards", own, layout)
	}
	return nil
}

// ListActiveNodeIDs is ListNodeIDs without the retired groups.
func (t *Topology) ListActiveNodeIDs() []platform.NodeID {
	return slices.DeleteFunc(t.ListNodeIDs(), func(id platform.NodeID) bool { return t.Groups[id.Group].IsRetired })
}
