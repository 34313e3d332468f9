package main

// The bugs in the placement of leaders.
func init() {
	const cost, policy, statuses = "replica/leader_cost.go", "replica/handover.go", "replica/peer_statuses.go"
	weighing := scriptedTest{schedules, "TestLeaderWeighsStealTimeAgainstTheDistance"}
	addBugs([]testedBug{
		{bug{"handover-ignores-distance", cost, " - max(0, peer.distance-c.distance)", ""}, weighing},
		{bug{"distance-omits-leader-zone", statuses, "return distance + slices.Min(zoneRoundTrips),", "return distance,"}, weighing},
		{bug{"processor-outweighs-total", cost, "min(g.getTotal(), g.processor-handoverMargin)", "g.processor - handoverMargin"}, weighing},
		{bug{"zone-outweighs-total", cost, "g.getTotal() > 0 && ", "g.distance+g.disk+g.lease > 0 && "}, weighing},
		{bug{"distant-leader-stays", cost, "c.distance > 0 && peer.distance > 0", "false"}, scriptedTest{schedules, "TestLeaderLeavesADistantRegionWithoutALeaderZone"}},
		{bug{"cut-off-peer-looks-near", cost, " && c.reachesZone == peer.reachesZone", ""}, scriptedTest{schedules, "TestNodeWithoutALinkToTheLeaderZoneDoesNotLead"}},
		{bug{"distance-has-no-tolerance", cost, "/100-distanceTolerance", "/100"}, scriptedTest{"replica", "TestBusyLeaderIsNotTakenForADistantOne"}},
		{bug{"zone-needs-a-distance", cost, "return zoneCost", "return 0"}, scriptedTest{schedules, "TestLeaderZoneWinsWithoutADistance"}},
		{bug{"lagging-peer-takes-over", policy, "h.lags.hasCaughtUp(slot, h.loop.Now())", "true"}, scriptedTest{schedules, "TestReturningRegionLeadsOnlyOnceItHasCaughtUp"}},
		{bug{"return-cancels-snapshot", policy, "period >= minNearerPeriod && !h.consensus.IsSendingSnapshot()", "period >= minNearerPeriod"},
			scriptedTest{schedules, "TestReturnToTheLeaderZoneAwaitsASnapshotTransfer"}},
		{bug{"handover-omits-its-reason", "replica/replica.go", " ExplainCannotLead: r.checkEligibility,", ""}, scriptedTest{schedules, "TestEachHandoverLogsItsReason"}},
	})
}
