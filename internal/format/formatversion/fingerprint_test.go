package formatversion

import "testing"

// releasedFingerprints is indexed by format version. Add entries, but change none.
var releasedFingerprints = map[uint32]uint32{6: 0x070725ad}

func TestReleasedSchemaIsUnchanged(t *testing.T) {
	expected, isReleased := releasedFingerprints[Latest]
	if !isReleased {
		t.Skipf("format version %d is not released, and has the fingerprint %#08x", Latest, GetFingerprint())
	}
	if actual := GetFingerprint(); actual != expected {
		t.Fatalf("proto/reprise/engine has the schema fingerprint %#08x, expected %#08x of format version %d. Nodes refuse stored data "+
			"with another fingerprint, so a change needs a new format version: see the package comment", actual, expected, Latest)
	}
}
