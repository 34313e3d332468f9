// Package credentials creates and loads the certificates and keys of a cluster. docs/security.md lists the files.
package credentials

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"

	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/disk"
	"github.com/gendry-freight/reprise/internal/platform/textfile"
)

// The files of a cluster's credentials directory and of a node's.
const (
	// CAFileName is the certificate of the cluster's authority. It is public.
	CAFileName = "ca.crt"
	// AdministratorTokenFileName holds the first token.
	AdministratorTokenFileName = "admin.token"
	caKeyFileName              = "ca.key"
	tokenKeyFileName           = "token.key"
	tokenPublicKeyFileName     = "token.pub"
	// nodeFileName holds a node's certificate and key, so that one rename replaces both.
	nodeFileName = "node.pem"
)

const (
	certificateBlockType = "CERTIFICATE"
	privateKeyBlockType  = "PRIVATE KEY"
	publicKeyBlockType   = "PUBLIC KEY"
)

// GetNodeDirectory returns the part of a cluster's credentials directory that is copied to the node id.
func GetNodeDirectory(directory string, id platform.NodeID) string {
	return filepath.Join(directory, "nodes", fmt.Sprintf("%d-%d", id.Group, id.Slot))
}

// writeFile replaces a file atomically and durably. Only the owner can read it.
func writeFile(directory, name string, content []byte) error {
	return disk.WriteFileAtomically(disk.OS{}, filepath.Join(directory, name), content)
}

func copyFile(sourceDirectory, targetDirectory, name string) error {
	content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
	if err != nil {
		return err
	}
	return writeFile(targetDirectory, name, content)
}

// readTextFile returns the decoded content of a file without the white space around it.
func readTextFile(path string) ([]byte, error) {
	content, err := textfile.Read(path)
	return bytes.TrimSpace(content), err
}

func encodeBlock(blockType string, content []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
}

func encodePrivateKey(key any) ([]byte, error) {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return encodeBlock(privateKeyBlockType, encoded), err
}

// readBlock parses the first PEM block of a file, which must yield a Value.
func readBlock[Value, Parsed any](directory, name string, parse func([]byte) (Parsed, error)) (value Value, err error) {
	path := filepath.Join(directory, name)
	content, err := readTextFile(path)
	if err != nil {
		return value, err
	}
	block, _ := pem.Decode(content)
	if block == nil {
		return value, fmt.Errorf("%s is not in PEM format", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return value, fmt.Errorf("%s: %w", path, err)
	}
	value, hasExpectedType := any(parsed).(Value)
	if !hasExpectedType {
		return value, fmt.Errorf("%s holds a %T, expected a %T", path, parsed, value)
	}
	return value, nil
}
