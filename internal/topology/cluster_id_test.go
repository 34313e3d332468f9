package topology

import (
	"strings"
	"testing"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
)

func TestLongestClusterIDCanBeRestored(t *testing.T) {
	longest := strings.Repeat("c", MaxClusterIDBytes)
	restored := clusterid.NewRestored(longest, "0123456789abcdef")
	for id, isValid := range map[string]bool{
		longest: true, restored: true, restored + "-dev": true, longest + "c": false, restored + "-" + longest: false,
	} {
		cluster := loadValidDocument(t)
		cluster.ClusterID = id
		if err := cluster.Validate(); (err == nil) != isValid {
			t.Errorf("an ID of %d bytes has the error %v", len(id), err)
		}
	}
}
