package topology

import (
	"bytes"
	"errors"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2"

	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// Load reads and validates a topology file. Errors have the form "PATH:LINE: FIELD: CAUSE".
func Load(path string) (*Topology, error) { return loadFile(path, (*Topology).Validate) }

// LoadEndpoints is like Load, for a file that needs only the endpoints.
func LoadEndpoints(path string) (map[string]Endpoint, error) {
	topology, err := loadFile(path, func(t *Topology) error { return ValidateEndpoints(t.Endpoints) })
	if err != nil {
		return nil, err
	}
	return topology.Endpoints, nil
}

func loadFile(path string, validate func(*Topology) error) (*Topology, error) {
	document, err := textfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read topology: %w", err)
	}
	topology := &Topology{}
	// The release that runs the bridge has checked the names of the fields, of which it may know more.
	if err := toml.NewDecoder(bytes.NewReader(document)).Decode(topology); err != nil {
		return nil, describeDecodeError(path, err)
	}
	if err := validate(topology); err != nil {
		if invalidField, ok := errors.AsType[*fieldError](err); ok {
			if line := findLine(document, invalidField.field); line > 0 {
				return nil, fmt.Errorf("%s:%d: %w", path, line, err)
			}
		}
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return topology, nil
}

// describeDecodeError omits the decoder's excerpt of the document, which may contain credentials.
func describeDecodeError(path string, err error) error {
	decodeError, ok := errors.AsType[*toml.DecodeError](err)
	if !ok {
		return fmt.Errorf("%s: %w", path, err)
	}
	message := strings.TrimPrefix(decodeError.Error(), "toml: ")
	if key := decodeError.Key(); len(key) > 0 {
		message = strings.Join(key, ".") + ": " + message
	}
	line, _ := decodeError.Position()
	return fmt.Errorf("%s:%d: %s", path, line, message)
}

// Save validates the topology and replaces the file at path atomically and durably. Only the owner can
// read the file, because headers may hold credentials.
func (t *Topology) Save(path string) error {
	if err := t.Validate(); err != nil {
		return err
	}
	document, err := toml.Marshal(t)
	if err == nil {
		err = disk.WriteFileAtomically(disk.OS{}, path, document)
	}
	if err != nil {
		return fmt.Errorf("save topology: %w", err)
	}
	return nil
}
