package archive

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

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

var errLocalFile = errors.New("the local snapshot's file")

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
		case IsDamage(readErr): // An earlier one can replace it, with more of the log.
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

// fileUploader lets an attempt continue with the files of a failed one. It is confined to one task at a time.
type fileUploader struct {
	// number is that of the snapshot for which the files in uploaded are named.
	number uint64
	// uploaded is indexed by path.
	uploaded map[string]*archivepb.File
	// hasProgress is set if the last attempt has stored a file.
	hasProgress bool
}

// uploadRequest describes one attempt of uploadFiles.
type uploadRequest struct {
	local LocalSnapshot
	nonce uint64
	// isRetry follows a failed attempt, and isRepair the loss of an object, after which no earlier snapshot's file is reused.
	isRetry, isRepair bool
}

// uploadFiles returns the latest archived snapshot, and one for local that is not stored yet. That is nil if local is not later.
func (u *fileUploader) uploadFiles(g Group, fileSystem platform.FileSystem, request uploadRequest) (previous, next *Snapshot, err error) {
	local := request.local
	u.hasProgress = false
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
	if u.number != next.Number {
		u.number, u.uploaded = next.Number, map[string]*archivepb.File{}
	}
	var shared []*archivepb.File
	if previous.GetNumber()+1 == next.Number && !request.isRepair {
		shared = previous.GetFiles()
	}
	next.Files = u.findStoredFiles(local, shared)
	if request.isRetry {
		if err := g.reconcileFiles(next); err != nil {
			return nil, nil, err
		}
	}
	for position, source := range local.Files {
		if next.Files[position] != nil {
			continue
		}
		name := fmt.Sprintf("%s-%016x-%d", formatSnapshotNumber(next.Number), request.nonce, position)
		file := &archivepb.File{Path: source.Path, Size: source.Size, Checksum: source.Checksum, Name: name}
		err := createVerified(g.Store, g.getName(fileDirectory, name), io.NewSectionReader(opened[position], 0, file.Size), func() error {
			if err := copyVerified(file, io.NewSectionReader(opened[position], 0, file.Size), io.Discard); err != nil {
				return fmt.Errorf("%w %s: %w", errLocalFile, file.Path, err)
			}
			return nil
		})
		if err != nil {
			return nil, nil, err
		}
		next.Files[position], u.uploaded[file.Path], u.hasProgress = file, file, true
	}
	return previous, next, nil
}

// findStoredFiles returns the equal stored file, or nil, for each file of local. It forgets the uploaded files that local lacks.
func (u *fileUploader) findStoredFiles(local LocalSnapshot, shared []*archivepb.File) (files []*archivepb.File) {
	sharedByPath, uploaded := map[string]*archivepb.File{}, u.uploaded
	for _, file := range shared {
		sharedByPath[file.Path] = file
	}
	u.uploaded, files = map[string]*archivepb.File{}, make([]*archivepb.File, len(local.Files))
	for position, source := range local.Files {
		isEqual := func(file *archivepb.File) bool {
			return file != nil && file.Size == source.Size && file.Checksum == source.Checksum
		}
		if file := uploaded[source.Path]; isEqual(file) {
			files[position], u.uploaded[source.Path] = file, file
		} else if file := sharedByPath[source.Path]; isEqual(file) {
			files[position] = file
		}
	}
	return files
}

// reconcileFiles deletes the files of failed attempts that next does not name, because they could fill the space that the retention
// frees. It sets those files of next to nil that the store lacks, as after the same call by another leader.
func (g Group) reconcileFiles(next *Snapshot) error {
	names, err := g.Store.List(g.getName(fileDirectory))
	if err != nil {
		return err
	}
	prefix, isUsed := formatSnapshotNumber(next.Number), map[string]bool{}
	for position, file := range next.Files {
		if _, exists := slices.BinarySearch(names, file.GetName()); exists {
			isUsed[file.Name] = true
		} else {
			next.Files[position] = nil
		}
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, prefix) && !isUsed[name] {
			err = g.Store.Delete(g.getName(fileDirectory, name))
		}
	}
	return err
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
