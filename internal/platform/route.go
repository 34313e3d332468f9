package platform

// MaxRelayCount is the length of the longest Route.
const MaxRelayCount = 2

// Route lists the relays from one node to another. It is empty for the direct link.
type Route []NodeID

// ListRelayedRoutes returns every route of up to MaxRelayCount relays in the groups of source and destination. Those
// with one relay come first, followed by those that cross between the groups only from relay to relay.
func ListRelayedRoutes(source, destination NodeID) []Route {
	groups := []int{source.Group}
	if destination.Group != source.Group {
		groups = append(groups, destination.Group)
	}
	var singles, crossingPairs, otherPairs []Route
	for slot := range GroupSize {
		for _, group := range groups {
			if relay := (NodeID{group, slot}); relay != source && relay != destination {
				singles = append(singles, Route{relay})
			}
		}
	}
	for _, first := range singles {
		for _, second := range singles {
			if pair := (Route{first[0], second[0]}); pair[0] == pair[1] {
				continue
			} else if pair[0].Group == source.Group && pair[1].Group == destination.Group {
				crossingPairs = append(crossingPairs, pair)
			} else {
				otherPairs = append(otherPairs, pair)
			}
		}
	}
	return append(append(singles, crossingPairs...), otherPairs...)
}
