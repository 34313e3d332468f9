package engine

import (
	"crypto/sha256"
	"encoding/binary"
)

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// HashExecution returns the hash of everything that determines an execution: the executable's digest,
// the transaction's ID, program and input, and its choice record.
func HashExecution(deploymentDigest []byte, id, program string, input, record []byte) Digest {
	var storage [1024]byte
	buffer := storage[:0]
	for _, field := range [...][]byte{deploymentDigest, []byte(id), []byte(program), input, record} {
		buffer = append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
	}
	return sha256.Sum256(buffer)
}

// HashTransaction returns the hash that a replica attests: the execution's hash together with its
// encoded completion, which holds the effects and the result.
func HashTransaction(execution Digest, completion []byte) Digest {
	var storage [512]byte
	return sha256.Sum256(append(append(storage[:0], execution[:]...), completion...))
}

func (s *State) hashExecution(t *Transaction) Digest {
	return HashExecution(s.GetDeployment(t.Deployment).GetDigest(), t.Id, t.Program, t.Input, t.Record)
}
