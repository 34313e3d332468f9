package httprequest

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

// MaxHeadBytes limits the path and the headers of a request, and the recorded headers of a reply.
const MaxHeadBytes = 16 << 10

const separator = ": "

// Headers holds sorted lines of the form "name: value", with distinct lower-case names.
type Headers []string

// NewHeaders converts values, which is indexed by name.
func NewHeaders(values map[string]string) (headers Headers) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		headers = headers.With(name, values[name])
	}
	return headers
}

// FromAttributes is the inverse of ToAttributes.
func FromAttributes(attributes []*programpb.Attribute) (headers Headers) {
	for _, attribute := range attributes {
		headers = append(headers, attribute.Name+separator+attribute.Value)
	}
	return headers
}

// With returns a copy of h in which name has value.
func (h Headers) With(name, value string) Headers {
	prefix := strings.ToLower(name) + separator
	others := slices.DeleteFunc(slices.Clone(h), func(line string) bool { return strings.HasPrefix(line, prefix) })
	return slices.Sorted(slices.Values(append(others, prefix+value)))
}

// All yields each name and value.
func (h Headers) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, line := range h {
			if name, value, _ := strings.Cut(line, separator); !yield(name, value) {
				return
			}
		}
	}
}

// GetByteCount returns the size of all lines.
func (h Headers) GetByteCount() (byteCount int) {
	for _, line := range h {
		byteCount += len(line)
	}
	return byteCount
}

// ToMap returns nil if h is empty.
func (h Headers) ToMap() map[string]string {
	if len(h) == 0 {
		return nil
	}
	return maps.Collect(h.All())
}

// ToAttributes returns the form in which a choice records the headers of a reply.
func (h Headers) ToAttributes() (attributes []*programpb.Attribute) {
	for name, value := range h.All() {
		attributes = append(attributes, &programpb.Attribute{Name: name, Value: value})
	}
	return attributes
}

// String returns "" if h is empty.
func (h Headers) String() string {
	if len(h) == 0 {
		return ""
	}
	return "[" + strings.Join(h, "; ") + "]"
}
