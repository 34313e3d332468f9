package restore

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/replica/archive"
)

// InheritRevocations returns the source's latest revocations, also those after the cut. With hasOtherList, the archive's list
// may be outdated, missing or damaged. The call must precede WritePlan.
func (s *ArchiveSource) InheritRevocations(hasOtherList bool) ([]*reprisev1.RegistryEntry, error) {
	if !s.plan.Cut.HasAllRequests && !hasOtherList {
		return nil, fmt.Errorf("the archive may lack revocations, because %s", s.plan.Cut.LossCause)
	}
	encoded, digest, err := s.readRevocations()
	if hasOtherList && (errors.Is(err, archive.ErrNoRevocations) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, platform.ErrCorrupt)) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var list reprisev1.ListEntriesResponse
	s.plan.RevocationDigest, err = digest, list.UnmarshalVT(encoded)
	return list.Entries, err
}

// readRevocations prefers the cluster of the source's topology. The cut is that of a predecessor if it has archived no log.
func (s *ArchiveSource) readRevocations() (encoded []byte, digest string, err error) {
	encoded, err = archive.Timeline{Store: s.store, ClusterID: s.plan.Target.SourceID}.ReadRevocations()
	if errors.Is(err, archive.ErrNoRevocations) {
		encoded, err = archive.Timeline{Store: s.store, ClusterID: s.plan.Cut.SourceID}.ReadRevocations()
	}
	return encoded, fmt.Sprintf("%x", sha256.Sum256(encoded)), err
}

func (s *ArchiveSource) checkRevocations() error {
	if s.plan.RevocationDigest == "" {
		return nil
	}
	_, digest, err := s.readRevocations()
	if err == nil && digest != s.plan.RevocationDigest {
		return errors.New("the source is sealed, but has revoked a token since the plan; run 'reprise restore plan' again")
	}
	return err
}
