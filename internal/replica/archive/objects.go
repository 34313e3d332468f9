package archive

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"path"
	"strconv"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/clusterid"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

const (
	objectVersion = 1

	timelinePrefix, groupPrefix = "cluster-", "group-"
	abandonedName               = "abandoned"
	planName                    = "plan"
	reservationName             = "reserved"
	probeName                   = "probe"
)

// Timeline is the part of a store that one cluster writes. Its methods block.
type Timeline struct {
	Store     platform.ObjectStore
	ClusterID string
}

// Group is one group's part of a Timeline. Its methods block.
type Group struct {
	Timeline
	Number int
}

// GetGroup does not access the store.
func (t Timeline) GetGroup(number int) Group { return Group{t, number} }

func (t Timeline) getSharedName(elements ...string) string {
	return path.Join(timelinePrefix+url.PathEscape(t.ClusterID), path.Join(elements...))
}

func (g Group) getName(elements ...string) string {
	return g.getSharedName(groupPrefix+strconv.Itoa(g.Number), path.Join(elements...))
}

// ListTimelines returns the timelines whose cluster IDs have the given origin, or all if that is empty.
func ListTimelines(store platform.ObjectStore, origin string) (timelines []Timeline, err error) {
	names, err := store.List("")
	for _, name := range names {
		escaped, isTimeline := strings.CutPrefix(name, timelinePrefix)
		if id, err := url.PathUnescape(escaped); isTimeline && err == nil && (origin == "" || clusterid.GetOrigin(id) == origin) {
			timelines = append(timelines, Timeline{store, id})
		}
	}
	return timelines, err
}

// CountGroups returns the number that follows the highest group with an object.
func (t Timeline) CountGroups() (groupCount int, err error) {
	names, err := t.Store.List(t.getSharedName())
	confirmedNames, receiptErr := t.Store.List(t.getSharedName(receiptDirectory))
	for _, name := range append(names, confirmedNames...) {
		if group, err := strconv.ParseUint(strings.TrimPrefix(name, groupPrefix), 10, 16); err == nil {
			groupCount = max(groupCount, int(group)+1)
		}
	}
	return groupCount, cmp.Or(err, receiptErr)
}

// CheckStore returns an error unless the store accepts an object, and refuses to overwrite it.
func CheckStore(store platform.ObjectStore) error {
	if err := ignoreExisting(createObject(store, probeName, []byte{0})); err != nil {
		return err
	}
	if err := createObject(store, probeName, []byte{0}); err != nil {
		return ignoreExisting(err)
	}
	return errors.New(`the store overwrites objects despite "If-None-Match: *", so it cannot hold an archive`)
}

// StorePlan stores content unless the timeline has a plan, and returns the stored one.
func (t Timeline) StorePlan(content []byte) ([]byte, error) {
	if err := ignoreExisting(createObject(t.Store, t.getSharedName(planName), disk.EncodeChecksummed(objectVersion, content))); err != nil {
		return nil, err
	}
	return t.ReadPlan()
}

// ReadPlan returns an error that matches fs.ErrNotExist before StorePlan.
func (t Timeline) ReadPlan() ([]byte, error) {
	return readChecksummed(t.Store, t.getSharedName(planName))
}

func createObject(store platform.ObjectStore, name string, content []byte) error {
	return store.Create(name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// createVerified stores a local file unless the name is taken. It calls verify before and after, and deletes a damaged copy.
func createVerified(store platform.ObjectStore, name string, content *io.SectionReader, verify func() error) error {
	if err := verify(); err != nil {
		return err
	}
	createErr := ignoreExisting(store.Create(name, content))
	if err := verify(); err != nil {
		return errors.Join(err, store.Delete(name))
	}
	return createErr
}

func ignoreExisting(err error) error {
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}

// readObject returns an error that names the object.
func readObject(store platform.ObjectStore, name string, consume func(io.Reader) error) error {
	content, err := store.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return newMissingError(name)
	} else if err == nil {
		err = errors.Join(consume(content), content.Close())
	}
	if err != nil {
		return fmt.Errorf("read the archive's object %s: %w", name, err)
	}
	return nil
}

func readChecksummed(store platform.ObjectStore, name string) (payload []byte, err error) {
	err = readObject(store, name, func(content io.Reader) error {
		encoded, err := io.ReadAll(content)
		if err == nil {
			payload, _, err = disk.DecodeChecksummed(encoded, objectVersion)
		}
		return err
	})
	return payload, err
}

// checkObject returns the error of readObject if the object is missing.
func checkObject(store platform.ObjectStore, name string) error {
	exists, err := store.HasObject(name)
	if err == nil && !exists {
		return newMissingError(name)
	}
	return err
}

// listNumbers returns the names in a directory that are numbers. They have equal lengths, so they ascend.
func listNumbers(store platform.ObjectStore, directory string) (numbers []uint64, err error) {
	names, err := store.List(directory)
	for _, name := range names {
		if number, err := strconv.ParseUint(name, 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func newMissingError(name string) error {
	return fmt.Errorf("the archive's object %s is missing: %w", name, fs.ErrNotExist)
}

func newDamageError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", platform.ErrCorrupt, fmt.Sprintf(format, arguments...))
}
