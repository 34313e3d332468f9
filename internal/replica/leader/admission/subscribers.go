package admission

import (
	"math"

	"github.com/gendry-freight/reprise/internal/format/request"
)

// Each subscribed group stores a copy of a publication, and cannot refuse a part of its stream. So the owner of the key refuses
// the publication, for its outbox to that group or for that group's disks.

// getSubscriberDiskBytes returns for how many further bytes of this group's outbox the disks of group have room.
func (m *LoadMeter) getSubscriberDiskBytes(group int) int {
	if group == m.Group || group >= len(m.destinations) || m.State.ShardMap.IsRemoved(group) {
		return math.MaxInt
	}
	return min(m.destinations[group].freeDiskBytes, math.MaxInt/unaskedDivisor)*unaskedDivisor - m.State.Streams[group].UnacknowledgedBytes
}

// getFreePublicationBytes returns how much can be published before checkSubscribers refuses any.
func (m *LoadMeter) getFreePublicationBytes() int {
	freeBytes := m.Congestion.GetFreeOutboxBytes(outboxFactor)
	for group := range m.State.Streams {
		freeBytes = min(freeBytes, m.getSubscriberDiskBytes(group))
	}
	return freeBytes
}

// checkSubscribers returns OverloadStatus.publications. getAddedBytes counts as a part of each outbox.
func (m *LoadMeter) checkSubscribers(getAddedBytes func(group int) int) []subscriberRefusal {
	refusals := make([]subscriberRefusal, len(m.State.Streams))
	for group := range refusals {
		if group == m.Group {
			continue
		}
		refusal := &refusals[group]
		refusal.all = m.Congestion.CheckOutbox(group, outboxFactor, getAddedBytes(group))
		if m.getSubscriberDiskBytes(group) <= getAddedBytes(group) {
			refusal.heavy = request.NewOverloadError(request.ScopeWrite, 0, "group %d subscribes to the key, and its disks are near their reserve", group)
			outboxBytes := m.State.Streams[group].UnacknowledgedBytes + getAddedBytes(group)
			if d := m.destinations[group]; refusal.all == nil && (d.minPriority > endPriority || outboxBytes >= max(d.answerBytes, maxLightTopicBytes)) {
				refusal.all = refusal.heavy
			}
		}
	}
	return refusals
}
