package archive

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise/internal/testing/simulation"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

func TestDamagedSegmentIsKeptAndReportedUntilASnapshotFollowsIt(t *testing.T) {
	const segmentCount, damagedSequence, maxVerificationCount = 100, 40, 100*minObjectBytes/maxScrubBytes + 1
	group := Timeline{&simulation.ObjectStore{}, "cluster"}.GetGroup(0)
	for sequence := uint64(1); sequence <= segmentCount; sequence++ {
		testkit.RequireNoError(t, group.createSegment(&Header{Sequence: sequence}, [][]byte{[]byte("entry")}))
	}
	name := group.getSegmentName(damagedSequence)
	var content []byte
	testkit.RequireNoError(t, readObject(group.Store, name, func(reader io.Reader) (err error) {
		content, err = io.ReadAll(reader)
		return err
	}))
	content[len(content)-1] ^= 1
	testkit.RequireNoError(t, errors.Join(group.Store.Delete(name), createObject(group.Store, name, content)))
	objects, err := group.listRequiredObjects(&Snapshot{Point: &Point{}}, 1, segmentCount)
	testkit.RequireNoError(t, err)

	var s scrubber
	for range maxVerificationCount + 1 {
		err = s.scrubObjects(group.Store, slices.Clone(objects), time.Second, time.Hour)
	}
	if err == nil || !strings.Contains(err.Error(), name) {
		t.Errorf("the last verification returns %v, expected an error that names %s", err, name)
	}
	testkit.RequireNoError(t, checkObject(group.Store, name))
	testkit.RequireNoError(t, s.scrubObjects(group.Store, objects[damagedSequence:], time.Second, time.Hour))
}
