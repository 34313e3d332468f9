package replica

import (
	"slices"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/pb/peerpb"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/topology"
)

func newBankConfiguration(url string) digestedConfiguration {
	endpoints := topology.DeclareEndpoints(map[string]topology.Endpoint{"bank": {URL: url}})
	return newDigestedConfiguration(newFileConfiguration(endpoints, topology.Settings{}.ApplyDefaults()))
}

func TestConfigurationNeedsAMajority(t *testing.T) {
	var none digestedConfiguration
	right, otherPath := newBankConfiguration("http://bank/pay?key=1"), newBankConfiguration("http://bank/pya?key=1")
	otherHost, otherSecret := newBankConfiguration("http://bnak/pay?key=1"), newBankConfiguration("http://bank/pay?key=2")
	type files = []digestedConfiguration
	for name, test := range map[string]struct {
		// files begins with this node's. none stands for a status without a configuration.
		files                      files
		replicated, expectedAgreed digestedConfiguration
		avoidsLeadership           bool
	}{
		"secrets do not count":     {files{right, otherSecret, right}, right, right, false},
		"two of five":              {files{otherPath, otherPath, right, right}, right, none, false},
		"content from a peer":      {files{right, otherPath, otherPath, otherPath}, right, otherPath, false},
		"secrets for another host": {files{otherHost, right, right}, right, none, true},
		"change of the host":       {files{otherHost, otherHost, otherHost, right}, right, otherHost, false},
		"no better leader":         {files{otherHost, otherHost}, right, none, false},
		"three without a vote":     {files{right, right, none, none, none}, none, none, false},
	} {
		t.Run(name, func(t *testing.T) {
			newVotes := func(file digestedConfiguration) *configurationVotes {
				return &configurationVotes{file: file, replicated: test.replicated}
			}
			var statuses []*peerpb.Status
			for _, file := range test.files[1:] {
				status := &peerpb.Status{}
				newVotes(file).fillStatus(status)
				statuses = append(statuses, status)
			}
			votes := newVotes(test.files[0])
			votes.countVotes(statuses)
			if votes.agreed.digest != test.expectedAgreed.digest {
				t.Errorf("the agreed configuration is %v, expected %v", votes.agreed.content, test.expectedAgreed.content)
			}
			if err := votes.checkEligibility(); (err != nil) != test.avoidsLeadership {
				t.Errorf("checkEligibility returned %v, expected an error: %t", err, test.avoidsLeadership)
			}
		})
	}
}

func TestShardMapNeedsAVerifiedMajorityOfEachGroup(t *testing.T) {
	shardMap := keyspace.NewInitialShardMap(4)
	votes := newShardMapVotes(3, shardMap)
	same, foreign := new(shardMap.GetDigest()), new(keyspace.NewInitialShardMap(2).GetDigest())
	for group, digests := range [][]*uint64{{same, same, new(uint64(0)), foreign}, {same, nil, same}, {same, same}} {
		for slot, digest := range digests {
			frame := &peerpb.Frame{ShardMapDigest: digest}
			votes.recordFrame(platform.NodeID{Group: group, Slot: slot}, frame)
			if isForeign := votes.isForeign(frame); isForeign != (digest == foreign) {
				t.Errorf("isForeign is %t for node %d/%d", isForeign, group, slot)
			}
		}
	}
	if groups := votes.listUnconfirmedGroups(); !slices.Equal(groups, []int{0, 2}) {
		t.Errorf("the unconfirmed groups are %v, expected [0 2]", groups)
	}
}

func TestLeaderAcceptsOnlyItsOwnIDsAndKeys(t *testing.T) {
	const key = "key"
	shardMap := keyspace.NewInitialShardMap(3)
	for group := range shardMap.GetGroupCount() {
		isOwner := shardMap.GetHome(key) == group
		guard := &shardMapGuard{environment: environment{self: platform.NodeID{Group: group}}, shardMap: shardMap, machine: &stateMachine{}}
		if refusal := guard.checkHome(key); (refusal == nil) != isOwner {
			t.Errorf("group %d has the refusal %v for a look-up", group, refusal)
		}
		addresses := [][]byte{keyspace.NewAddress(keyspace.Counter, "n", key)}
		if refusal := guard.checkRead(addresses, true); (refusal == nil) != isOwner {
			t.Errorf("group %d has the refusal %v for a read", group, refusal)
		}
	}
}
