package restoration

import (
	"cmp"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

func (s *State) searchHeldEndpoints(name string) (index int, exists bool) {
	return slices.BinarySearchFunc(s.Root.Restoration.GetHeldEndpoints(), name,
		func(endpoint *enginepb.HeldEndpoint, name string) int { return cmp.Compare(endpoint.Name, name) })
}

// HoldEndpoint makes IsEndpointHeld true for name.
func (s *State) HoldEndpoint(name string) {
	if index, exists := s.searchHeldEndpoints(name); !exists {
		restoration := s.Root.Restoration
		restoration.HeldEndpoints = slices.Insert(restoration.HeldEndpoints, index,
			&enginepb.HeldEndpoint{Name: strings.Clone(name), BackupTime: restoration.CutTime})
	}
}

// ReleaseEndpoint reverses HoldEndpoint. The requests that are held already stay so.
func (s *State) ReleaseEndpoint(name string) {
	if index, exists := s.searchHeldEndpoints(name); exists {
		s.Root.Restoration.HeldEndpoints = slices.Delete(s.Root.Restoration.HeldEndpoints, index, index+1)
	}
}

// SetReconciled does nothing unless the endpoint name is held.
func (s *State) SetReconciled(name string, isReconciled bool) {
	if index, exists := s.searchHeldEndpoints(name); exists {
		s.Root.Restoration.HeldEndpoints[index].IsReconciled = isReconciled
	}
}

// HoldNewEndpoints holds each endpoint that has effects in next and not in previous. The source may have added it after
// the backup. An exact restore holds none.
func (s *State) HoldNewEndpoints(previous, next *enginepb.Configuration) {
	if s.Root.Restoration.IsExact {
		return
	}
	for _, endpoint := range next.GetEndpoints() {
		hadEffects := slices.ContainsFunc(previous.GetEndpoints(), func(other *enginepb.EndpointDeclaration) bool {
			return other.Name == endpoint.Name && !other.ReadOnly
		})
		if !endpoint.ReadOnly && !hadEffects {
			s.HoldEndpoint(endpoint.Name)
		}
	}
}

// IsEndpointHeld reports whether a restore holds the new requests to an endpoint.
func (s *State) IsEndpointHeld(name string) bool {
	_, isHeld := s.searchHeldEndpoints(name)
	return isHeld
}

// UpdateHolds is called when a restored group has replaced the configuration previous. It reports whether it has released
// an endpoint, which is read-only.
func (s *State) UpdateHolds(previous *enginepb.Configuration) (hasReleased bool) {
	if previous == nil || s.AreTimersStopped() {
		s.HoldNewEndpoints(previous, s.Root.Configuration)
	}
	// The backup, or the time before the first configuration, has given no evidence that these are read-only.
	restoration, heldCount := s.Root.Restoration, len(s.Root.Restoration.HeldEndpoints)
	restoration.HeldEndpoints = slices.DeleteFunc(restoration.HeldEndpoints,
		func(endpoint *enginepb.HeldEndpoint) bool { return s.catalog.IsReadOnly(endpoint.Name) })
	if previous == nil && len(restoration.HeldEndpoints) == 0 {
		s.sourceRequests.Clear() // No release follows that would delete it.
	}
	return len(restoration.HeldEndpoints) < heldCount
}
