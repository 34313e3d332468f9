package archive

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/formatversion"
	"github.com/gendry-freight/reprise/internal/format/pb/archivepb"
	"github.com/gendry-freight/reprise/internal/format/pb/consensuspb"
	"github.com/gendry-freight/reprise/internal/format/wire"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// Snapshot number N names only files of snapshot N-1, and new ones whose names begin with N. So a file with a lower number
// than a snapshot that does not name it is never needed again.
type Snapshot = archivepb.Snapshot

const snapshotDirectory, fileDirectory = "snapshots", "files"

// LocalSnapshot is a published snapshot of this replica. Consensus may delete it once there is a later one.
type LocalSnapshot struct {
	Point     *Point
	Directory string
	Files     []*consensuspb.SnapshotFile
}

func formatSnapshotNumber(number uint64) string { return fmt.Sprintf("%012d", number) }

func (g Group) getSnapshotName(number uint64) string {
	return g.getName(snapshotDirectory, formatSnapshotNumber(number))
}

// ReadSnapshot reads no file of the snapshot.
func (g Group) ReadSnapshot(number uint64) (*Snapshot, error) {
	encoded, err := readChecksummed(g.Store, g.getSnapshotName(number))
	if err != nil {
		return nil, err
	}
	snapshot := &Snapshot{}
	return snapshot, snapshot.UnmarshalVT(encoded)
}

// readLatestSnapshot returns nil if there is none.
func (g Group) readLatestSnapshot() (*Snapshot, error) {
	return g.FindSnapshot(func(*Point) bool { return true })
}

// FindSnapshot returns the latest snapshot that satisfies a condition which then holds for all earlier ones too, or nil.
func (g Group) FindSnapshot(condition func(*Point) bool) (found *Snapshot, err error) {
	numbers, err := listNumbers(g.Store, g.getName(snapshotDirectory))
	// Most searches end at the latest snapshot, so that comes first.
	for position := len(numbers) - 1; err == nil && len(numbers) > 0; position = len(numbers) / 2 {
		snapshot, readErr := g.ReadSnapshot(numbers[position])
		switch {
		case isDamage(readErr): // An earlier one can replace it, with more of the log.
			numbers = append(numbers[:position], numbers[position+1:]...)
		case readErr != nil:
			err = readErr
		case condition(snapshot.Point):
			found, numbers = snapshot, numbers[position+1:]
		default:
			numbers = numbers[:position]
		}
	}
	return found, err
}

// uploadFiles returns the latest archived snapshot, and one for local that is not stored yet. That is nil if local is not later.
func (g Group) uploadFiles(fileSystem platform.FileSystem, local LocalSnapshot, nonce uint64) (previous, next *Snapshot, err error) {
	// An open file stays readable when its snapshot is deleted.
	var opened []platform.File
	defer func() {
		for _, file := range opened {
			err = errors.Join(err, file.Close())
		}
	}()
	for _, source := range local.Files {
		file, err := fileSystem.OpenReadOnly(filepath.Join(local.Directory, source.Path))
		if err != nil {
			return nil, nil, err
		}
		opened = append(opened, file)
	}
	numbers, err := listNumbers(g.Store, g.getName(snapshotDirectory))
	if err == nil {
		previous, err = g.readLatestSnapshot()
	}
	if err != nil || previous.GetPoint().GetIndex() >= local.Point.Index {
		return previous, nil, err
	}
	next = &Snapshot{Number: 1, Point: local.Point, Release: buildinfo.GetVersion(), FormatVersion: formatversion.Latest}
	if len(numbers) > 0 {
		next.Number += numbers[len(numbers)-1]
	}
	reusable := map[string]*archivepb.File{}
	if previous.GetNumber()+1 == next.Number {
		for _, file := range previous.GetFiles() {
			reusable[file.Path] = file
		}
	}
	for position, source := range local.Files {
		file := reusable[source.Path]
		if file == nil || file.Size != source.Size || file.Checksum != source.Checksum {
			name := fmt.Sprintf("%s-%016x-%d", formatSnapshotNumber(next.Number), nonce, position)
			file = &archivepb.File{Path: source.Path, Size: source.Size, Checksum: source.Checksum, Name: name}
			if err := copyVerified(file, io.NewSectionReader(opened[position], 0, file.Size), io.Discard); err != nil {
				return nil, nil, fmt.Errorf("the local snapshot's file %s: %w", file.Path, err)
			}
			if err := g.Store.Create(g.getName(fileDirectory, name), io.NewSectionReader(opened[position], 0, file.Size)); ignoreExisting(err) != nil {
				return nil, nil, err
			}
		}
		next.Files = append(next.Files, file)
	}
	return previous, next, nil
}

func (g Group) createSnapshot(snapshot *Snapshot) error {
	return createObject(g.Store, g.getSnapshotName(snapshot.Number), disk.EncodeChecksummed(objectVersion, wire.Encode(snapshot)))
}

// CopyFile writes a file of a snapshot to output, which is valid only without an error.
func (g Group) CopyFile(file *archivepb.File, output io.Writer) error {
	return readObject(g.Store, g.getName(fileDirectory, file.Name), func(content io.Reader) error { return copyVerified(file, content, output) })
}

func copyVerified(file *archivepb.File, content io.Reader, output io.Writer) error {
	hasher := xxh3.New()
	size, err := io.Copy(io.MultiWriter(output, hasher), content)
	if err == nil && (size != file.Size || hasher.Sum64() != file.Checksum) {
		return newDamageError("it has %d bytes with the checksum %016x, expected %d with %016x", size, hasher.Sum64(), file.Size, file.Checksum)
	}
	return err
}
