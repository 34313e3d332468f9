package restore

import (
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/admin/backup"
	"github.com/gendry-freight/reprise/internal/topology"
)

func TestRetentionIsTheLongestOfAnyGroup(t *testing.T) {
	for expected, retentions := range map[time.Duration][2]time.Duration{
		time.Hour:                 {time.Minute, time.Hour},
		topology.DefaultRetention: {time.Hour, 0},
		720 * time.Hour:           {0, 720 * time.Hour},
	} {
		source := Source{Manifest: &backup.Manifest{Groups: []backup.Group{
			{RetentionMicros: retentions[0].Microseconds()}, {RetentionMicros: retentions[1].Microseconds()},
		}}}
		if retention := source.GetRetention(); retention != expected {
			t.Errorf("groups with the settings %v give the retention %v, expected %v", retentions, retention, expected)
		}
	}
}
