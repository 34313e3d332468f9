package holds

import "github.com/gendry-freight/reprise/internal/replica/engine/tables"

// answerValue is the part of a choice that deferred answers share. Its Number is the value key. It is a record, so that the
// values for an unreachable group wait on disk.
type answerValue struct {
	tables.RecordHeader
	encoded []byte
}

// ClearFields lets a tables.RecordTable store the record.
func (v *answerValue) ClearFields() { v.encoded = nil }

// InitializeFields lets a tables.RecordTable store the record.
func (*answerValue) InitializeFields() {}

// AppendCell lets a tables.RecordTable store the record.
func (v *answerValue) AppendCell(buffer []byte) []byte { return append(buffer, v.encoded...) }

// DecodeCell lets a tables.RecordTable store the record.
func (v *answerValue) DecodeCell(content []byte) { v.encoded = content }

// FindBodies lets a restart skip the value.
func (*answerValue) FindBodies(content []byte) tables.Bodies {
	return tables.Bodies{{End: len(content)}}
}

// AppendShards appends none, because a move awaits the deferred answers.
func (*answerValue) AppendShards(shards []int) []int { return shards }

// IsCold lets a tables.RecordTable store the record.
func (*answerValue) IsCold() bool { return true }

// GetRowBytes lets a tables.RecordTable store the record.
func (v *answerValue) GetRowBytes() int { return len(v.encoded) }
