package disk

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/gendry-freight/reprise/internal/platform"
)

// FormatHashedName returns the name of an immutable file whose content has the given hash.
func FormatHashedName(prefix string, hash xxh3.Uint128, extension string) string {
	return fmt.Sprintf("%s-%016x%016x%s", prefix, hash.Hi, hash.Lo, extension)
}

// CheckHashedName returns an error that matches platform.ErrCorrupt unless path has the name of FormatHashedName for hash.
func CheckHashedName(path string, hash xxh3.Uint128) error {
	if !strings.HasSuffix(path, FormatHashedName("", hash, filepath.Ext(path))) {
		return fmt.Errorf("%w: the content of %s has the hash %016x%016x", platform.ErrCorrupt, path, hash.Hi, hash.Lo)
	}
	return nil
}

// NewVerifyingReader returns a reader of source that ends with an error that matches platform.ErrCorrupt instead of io.EOF,
// unless the content has expectedChecksum as its 64-bit XXH3.
func NewVerifyingReader(source io.Reader, expectedChecksum uint64) io.Reader {
	return &verifyingReader{source, xxh3.New(), expectedChecksum}
}

type verifyingReader struct {
	source           io.Reader
	hasher           *xxh3.Hasher
	expectedChecksum uint64
}

func (r *verifyingReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	_, _ = r.hasher.Write(buffer[:byteCount])
	if err == io.EOF && r.hasher.Sum64() != r.expectedChecksum {
		err = fmt.Errorf("%w: the checksum is %016x, expected %016x", platform.ErrCorrupt, r.hasher.Sum64(), r.expectedChecksum)
	}
	return byteCount, err
}
