package transfer

import (
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
)

// outputFile is the destination of a download. Its methods run on the queue. The file is created by the
// first write, so a download that gets no data changes nothing.
type outputFile struct {
	fileSystem platform.FileSystem
	path       string
	file       *disk.AtomicFile
	err        error
}

// writeData appends data. After an error it keeps returning that error.
func (o *outputFile) writeData(data []byte) error {
	if o.file == nil && o.err == nil {
		o.err = disk.MakeDirectoriesDurably(o.fileSystem, filepath.Dir(o.path))
		if o.err == nil {
			o.file, o.err = disk.CreateAtomicFile(o.fileSystem, o.path)
		}
	}
	if o.err == nil {
		_, o.err = o.file.Write(data)
	}
	return o.err
}

// commitFile requires at least one call of write.
func (o *outputFile) commitFile() error {
	if o.err != nil {
		o.discardFile()
		return o.err
	}
	return o.file.Commit()
}

func (o *outputFile) discardFile() {
	if o.file != nil {
		o.file.Discard()
	}
}
