package cluster

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/tests/promisecheck/feed"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
	"github.com/gendry-freight/reprise/tests/promisecheck/schema"
)

// snapshotLogBytes is small, so that a node that was down for seconds needs a snapshot.
const snapshotLogBytes = 512 << 10

// Addresses are the host:port pairs of one node.
type Addresses struct{ Client, Peer string }

// FormatTopology returns the topology file for nodes, of which each five in a row form a group. keyIndexes
// select the feed's keys that the endpoints accept.
func FormatTopology(clusterID string, nodes []Addresses, feedAddress string, keyIndexes ...int) string {
	var text strings.Builder
	fmt.Fprintf(&text, "cluster_id = %q\n", clusterID)
	for index, node := range nodes {
		if index%record.GroupSize == 0 {
			text.WriteString("\n[[groups]]\n")
		}
		fmt.Fprintf(&text, "[[groups.nodes]]\nclient = %q\npeer = %q\n", node.Client, node.Peer)
	}
	var keys []string
	for _, keyIndex := range keyIndexes {
		keys = append(keys, strconv.Quote(feed.GetPublicKey(keyIndex)))
	}
	for _, name := range []string{schema.IdempotentFeed, schema.AtMostOnceFeed, schema.ConfirmFeed} {
		fmt.Fprintf(&text, "\n[endpoints.%s]\nurl = %q\nidempotent = %t\npublic_keys = [%s]\nheaders = { Authorization = %q }\n",
			name, "http://"+feedAddress+"/"+name, name != schema.AtMostOnceFeed, strings.Join(keys, ", "), schema.FeedSecret)
	}
	fmt.Fprintf(&text, "\n[settings]\nsnapshot_log_bytes = %d\n", snapshotLogBytes)
	return text.String()
}
