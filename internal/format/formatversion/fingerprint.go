package formatversion

import (
	"fmt"
	"hash/crc32"
	"io"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/format/pb/enginepb"
)

var computeFingerprint = sync.OnceValue(func() (fingerprint uint32) {
	packageName := (&enginepb.Entry{}).ProtoReflect().Descriptor().ParentFile().Package()
	protoregistry.GlobalFiles.RangeFilesByPackage(packageName, func(file protoreflect.FileDescriptor) bool {
		for index := range file.Messages().Len() {
			checksum := crc32.NewIEEE()
			writeSchema(checksum, file.Messages().Get(index))
			fingerprint += checksum.Sum32()
		}
		return true
	})
	return fingerprint
})

func writeSchema(output io.Writer, message protoreflect.MessageDescriptor) {
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		fmt.Fprintln(output, field.Number(), field.Kind(), field.Cardinality())
		if enum := field.Enum(); enum != nil {
			fmt.Fprintln(output, enum.Values().Len())
		}
	}
}

// GetFingerprint returns a hash of the field numbers and types of log entries and replicated records. All releases of a
// format version have the same one, so another value identifies a development build.
func GetFingerprint() uint32 { return computeFingerprint() }

// CheckSchema is CheckSupported, and also requires the fingerprint of the running executable.
func CheckSchema(version, fingerprint uint32) error {
	if err := CheckSupported(version); err != nil || fingerprint == GetFingerprint() {
		return err
	}
	return fmt.Errorf("%w: a development build has written it with the schema fingerprint %08x, but release %s has %08x; "+
		"the data is intact, so use that build", ErrUnsupportedFormat, fingerprint, buildinfo.GetVersion(), GetFingerprint())
}
