package memory

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"fmt"
	"io"

	"github.com/gendry-freight/reprise/internal/replica/rowstore"
)

// The dump of a CellTable is a count and the cells in memory, and then a count and the files. A file is the length of its
// name, the name, and the bitmap of its live rows. Counts and lengths are uvarints.

// maxFileNameBytes exceeds the name of any segment.
const maxFileNameBytes = 255

// FileView is a View whose dump refers to segments, which exist until Release.
type FileView interface {
	View
	ListFileNames() []string
}

type cellTableView struct {
	slabView
	files []fileView
}

// FreezeContent implements Container. The result is a FileView.
func (t *CellTable) FreezeContent() View {
	release := t.freezeSlots()
	view := &cellTableView{slabView: slabView{release, t.cells.copyLiveChunks(), t.count - t.disk.count, func(slot []byte) []byte {
		cell, _ := parseCell(slot)
		return cell
	}}}
	for file := range t.disk.visitLiveFiles {
		view.files = append(view.files, file.freezeRows())
	}
	return view
}

func (v *cellTableView) Dump(writer *bufio.Writer) error {
	if err := v.slabView.Dump(writer); err != nil {
		return err
	}
	encoded := binary.AppendUvarint(nil, uint64(len(v.files)))
	for _, view := range v.files {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(view.file.GetName()))), view.file.GetName()...)
		for _, word := range view.live {
			encoded = binary.LittleEndian.AppendUint64(encoded, word)
		}
	}
	_, err := writer.Write(encoded)
	return err
}

func (v *cellTableView) ListFileNames() (names []string) {
	for _, view := range v.files {
		names = append(names, view.file.GetName())
	}
	return names
}

func (v *cellTableView) Release() {
	v.slabView.Release()
	for _, view := range v.files {
		view.file.useCount--
	}
}

// Load implements Container. It restores the hash and the counts. Any other use of a table with files must follow BuildIndexes.
func (t *CellTable) Load(reader *bufio.Reader) error {
	if err := t.loadMemoryCells(reader); err != nil {
		return err
	}
	fileCount, err := readUvarint(reader)
	if fileCount > maxFileCount || fileCount > 0 && t.disk.store == nil {
		return fmt.Errorf("%w: it refers to %d segments", ErrMalformed, fileCount)
	}
	var hashes rowstore.Hashes
	for ; err == nil && fileCount > 0; fileCount-- {
		err = t.loadFile(reader, &hashes)
	}
	return err
}

// loadFile takes the hash of each live row from the file, so the table's hash proves that the bitmaps select the right rows.
func (t *CellTable) loadFile(reader *bufio.Reader, hashes *rowstore.Hashes) error {
	nameLength, err := readUvarint(reader)
	if err != nil {
		return err
	}
	name, err := readBytes(reader, int(min(nameLength, maxFileNameBytes)))
	if err != nil {
		return err
	}
	opened, err := t.disk.store.config.Files.Open(string(name))
	if err != nil {
		return err
	}
	file := t.disk.addFile(opened)
	if err := binary.Read(reader, binary.LittleEndian, []uint64(file.live)); err != nil {
		return err
	}
	if usedBitCount := opened.GetRowCount() % 64; usedBitCount > 0 && file.live[len(file.live)-1]>>usedBitCount != 0 {
		return fmt.Errorf("%w: the bitmap of segment %s selects more than its %d rows", ErrMalformed, opened.GetName(), opened.GetRowCount())
	}
	if err := opened.ReadHashes(hashes); err != nil {
		return err
	}
	for rowIndex := range opened.GetRowCount() {
		if file.live.isSet(rowIndex) {
			file.liveCount, file.liveBytes, t.hash = file.liveCount+1, file.liveBytes+file.GetRowSize(rowIndex), t.hash+hashes.Get(rowIndex)
		}
	}
	t.disk.count, t.disk.liveBytes = t.disk.count+file.liveCount, t.disk.liveBytes+file.liveBytes
	t.count, t.liveBytes = t.count+file.liveCount, t.liveBytes+file.liveBytes
	return nil
}

func (t *CellTable) loadMemoryCells(reader *bufio.Reader) error {
	count, err := readUvarint(reader)
	// Cells are read in batches, so that their positions in the index can be prefetched.
	var batch []Cell
	for totalCount := count; err == nil && count > 0; count-- {
		// A damaged count causes no allocation that is out of proportion to the input.
		if totalCount-count == totalCount/presizeDivisor {
			t.index.Reserve(int(totalCount))
		}
		var added Cell
		added, err = t.readCell(reader)
		batch = append(batch, added)
		if err == nil && (len(batch) == loadBatchSize || count == 1) {
			t.prefetches.Flush()
			for _, added := range batch {
				t.Return(getCellKey(t.cells.getRecord(added.handle)), added)
			}
			batch = batch[:0]
		}
	}
	return err
}

func (t *CellTable) readCell(reader *bufio.Reader) (Cell, error) {
	header, err := reader.Peek(cellHeaderBytes)
	if err != nil {
		return Cell{}, err
	}
	t.prefetches.Add(t.GetKeyRegion(getCellKey(header)))
	size := binary.LittleEndian.Uint32(header[cellSizeOffset:])
	encoded, err := readBytes(reader, int(max(size, cellHeaderBytes)))
	if err != nil {
		return Cell{}, err
	}
	cell, hash := parseCell(encoded)
	if cell == nil {
		return Cell{}, fmt.Errorf("%w: a cell of %d bytes does not match its checksum", ErrMalformed, size)
	}
	return t.storeCell(cell, hash), nil
}

// readBytes returns bytes that are valid until the next read. A damaged byteCount causes no allocation beyond the
// size of the input.
func readBytes(reader *bufio.Reader, byteCount int) ([]byte, error) {
	if byteCount > reader.Size() {
		var buffer bytes.Buffer
		_, err := io.CopyN(&buffer, reader, int64(byteCount))
		return buffer.Bytes(), err
	}
	content, err := reader.Peek(byteCount)
	if err == nil {
		_, err = reader.Discard(byteCount)
	}
	return content, err
}
