package archive

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// A seal takes the next sequence of a log, for which a running source competes, and always wins if it is nearer to the store. So
// a restore first marks the timeline as sealed. Each uploader reads that mark once per sealCheckInterval, and then stops.
const (
	sealMarkName      = "sealed"
	sealCheckInterval = time.Second
	// maxSealAttemptCount is the number of taken sequences after which sealLog lists the log again.
	maxSealAttemptCount = 8
)

// SealError says that a restore has stopped this cluster. It matches ErrSealed.
type SealError struct {
	// Successor is the ID of the restored cluster.
	Successor string
}

func (e SealError) Error() string {
	return fmt.Sprintf("%v for cluster %q, so this cluster has stopped for good", ErrSealed, e.Successor)
}

// Unwrap returns ErrSealed.
func (e SealError) Unwrap() error { return ErrSealed }

// checkSealMark returns a SealError if a restore has begun to seal the timeline.
func (t Timeline) checkSealMark() error {
	switch successor, err := readChecksummed(t.Store, t.getSharedName(sealMarkName)); {
	case err == nil:
		return SealError{string(successor)}
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case IsDamage(err):
		return SealError{"unknown"}
	default:
		return err
	}
}

// Seal ends the log of each group in every possible source of a restore, so that none of them can release another claim.
func Seal(store platform.ObjectStore, clusterID string) error {
	// Of two concurrent restores, at least one finds the other's timeline.
	if err := ignoreExisting(createObject(store, Timeline{store, clusterID}.getSharedName(reservationName), []byte{0})); err != nil {
		return err
	}
	timelines, err := ListTimelines(store, clusterid.GetOrigin(clusterID))
	if err != nil {
		return err
	}
	for _, timeline := range timelines {
		if timeline.ClusterID != clusterID {
			err = errors.Join(err, timeline.sealGroups(clusterID))
		}
	}
	return err
}

func (t Timeline) sealGroups(successor string) error {
	err := ignoreExisting(createObject(t.Store, t.getSharedName(sealMarkName), disk.EncodeChecksummed(objectVersion, []byte(successor))))
	if err == nil {
		err = t.GetGroup(0).sealLog(successor)
	}
	if err != nil {
		return err
	}
	groupCount, err := t.CountGroups()
	for group := 1; err == nil && group < groupCount; group++ {
		err = t.GetGroup(group).sealLog(successor)
	}
	return err
}

// sealLog ends the log, unless it has a seal. It reads no segment between its attempts, so it may add a second seal.
func (g Group) sealLog(successor string) error {
	for {
		sequence, err := g.findLastSequence()
		if err != nil {
			return err
		}
		if last, _ := g.readHeader(sequence); last.GetSuccessor() != "" {
			return g.createReceipt(last)
		}
		for offset := range uint64(maxSealAttemptCount) {
			seal := &Header{Sequence: sequence + 1 + offset, Successor: successor}
			if err := g.createSegment(seal, nil); err == nil {
				return g.createReceipt(seal)
			} else if !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
	}
}
