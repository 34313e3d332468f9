// Package audit exports finished transactions as files, and verifies such files without a cluster.
// docs/audit.md describes the format and what the checks prove.
package audit

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"

	jsonv2 "github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/gendry-freight/reprise/client"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
	"github.com/gendry-freight/reprise/internal/format/programtext"
	"github.com/gendry-freight/reprise/internal/rpc/apipayload"
)

const (
	formatName    = "reprise-audit"
	formatVersion = 1
	// maxFileBytes is well above a transaction that reaches every limit, with its summary.
	maxFileBytes = 64 << 20
)

// File is an exported transaction. Hash covers Deployment, TransactionID, Program, Input, Record and
// Completion. Summary repeats the binary fields for people.
type File struct {
	Format        string  `json:"format"`
	Version       int     `json:"version"`
	ClusterID     string  `json:"cluster_id"`
	TransactionID string  `json:"transaction_id"`
	Program       string  `json:"program"`
	Deployment    string  `json:"deployment"`
	Hash          string  `json:"hash"`
	Outcome       Outcome `json:"outcome"`
	Summary       Summary `json:"summary"`
	Input         []byte  `json:"input"`
	Record        []byte  `json:"record"`
	Completion    []byte  `json:"completion"`
}

// Outcome is what the cluster reported. The transaction hash does not cover it.
type Outcome struct {
	Status          client.Status `json:"status"`
	ErrorCode       string        `json:"error_code,omitempty"`
	ErrorMessage    string        `json:"error_message,omitempty"`
	StartTimeMicros int64         `json:"start_time_micros"`
	Timestamp       int64         `json:"timestamp,omitempty"`
	Group           int           `json:"group"`
	Attesters       []uint32      `json:"attesters"`

	SentRequests []client.SentRequest `json:"sent_requests,omitempty"`
	FollowUpID   string               `json:"follow_up_id,omitempty"`

	Labels        map[string]string     `json:"labels,omitempty"`
	Interventions []client.Intervention `json:"interventions,omitempty"`
}

// FormatStatus returns "committed", or "aborted:" and the error code.
func (o Outcome) FormatStatus() string {
	if o.ErrorCode == "" {
		return string(o.Status)
	}
	return string(o.Status) + ":" + o.ErrorCode
}

// Summary is the readable form of the input, the record and the completion. Its text is part of the
// format: a change to it, or to package programtext, needs a new formatVersion.
type Summary struct {
	Input   string   `json:"input"`
	Choices []string `json:"choices"`
	Ending  string   `json:"ending"`
	Effects []string `json:"effects"`
}

// NewFile returns the file of a transaction that was looked up with its audit.
func NewFile(clusterID string, transaction client.Transaction) (*File, error) {
	source := transaction.Audit
	switch {
	case transaction.Status == client.StatusNotFound:
		return nil, fmt.Errorf("no transaction has the ID %q", transaction.ID)
	case transaction.Status == client.StatusOpen:
		return nil, fmt.Errorf("transaction %q is still open; only a finished one can be exported", transaction.ID)
	case source == nil:
		return nil, fmt.Errorf("the record of transaction %q is past its retention period", transaction.ID)
	}
	file := &File{
		Format: formatName, Version: formatVersion, ClusterID: clusterID, TransactionID: transaction.ID,
		Program: source.Program, Deployment: source.Deployment, Hash: source.Hash,
		Input: apipayload.GetBytes(source.Input), Record: source.Record, Completion: source.Completion,
		Outcome: Outcome{
			Status: transaction.Status, ErrorCode: transaction.ErrorCode, ErrorMessage: transaction.ErrorMessage,
			StartTimeMicros: source.StartTimeMicros, Timestamp: transaction.Timestamp, Group: transaction.Group, Attesters: source.Attesters,
			SentRequests: transaction.SentRequests, FollowUpID: transaction.FollowUpID,
			Labels: transaction.Labels, Interventions: transaction.Interventions,
		},
	}
	record, completion, err := file.decodeFields()
	if err != nil {
		return nil, err
	}
	file.Summary = buildSummary(file.Input, record, completion)
	return file, nil
}

// decodeFields returns a nil completion if the cluster aborted the program before it ended.
func (f *File) decodeFields() (record *programpb.Record, completion *programpb.Completion, err error) {
	record = &programpb.Record{}
	if err := record.UnmarshalVT(f.Record); err != nil {
		return nil, nil, fmt.Errorf("record does not decode: %w", err)
	}
	if len(f.Completion) > 0 {
		completion = &programpb.Completion{}
		if err := completion.UnmarshalVT(f.Completion); err != nil {
			return nil, nil, fmt.Errorf("completion does not decode: %w", err)
		}
	}
	return record, completion, nil
}

func buildSummary(input []byte, record *programpb.Record, completion *programpb.Completion) Summary {
	summary := Summary{Input: programtext.FormatPayload(input), Choices: []string{}, Ending: "does not end", Effects: []string{}}
	for _, choice := range record.Choices {
		summary.Choices = append(summary.Choices, strings.ToValidUTF8(programtext.FormatChoice(choice), "?"))
	}
	if completion != nil {
		summary.Ending = programtext.FormatEnding(completion)
	}
	for _, effect := range completion.GetEffects() {
		summary.Effects = append(summary.Effects, programtext.FormatEffect(effect))
	}
	return summary
}

// Encode returns the file as indented JSON.
func (f *File) Encode() []byte {
	text, _ := json.MarshalIndent(f, "", "  ") // File has no field whose encoding can fail.
	return append(text, '\n')
}

// ReadFile decodes a file. It refuses duplicate keys, which two readers could resolve differently.
func ReadFile(source io.Reader) (*File, error) {
	text, err := io.ReadAll(io.LimitReader(source, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", maxFileBytes)
	}
	file := &File{}
	if err := payload.DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		return jsonv2.UnmarshalDecode(decoder, file, jsonv2.RejectUnknownMembers(true))
	}); err != nil && (file.Version == 0 || file.Version == formatVersion) {
		return nil, fmt.Errorf("not a file of 'reprise export': %w", err)
	}
	if file.Format != formatName || file.Version != formatVersion {
		return nil, fmt.Errorf("format is %q version %d, expected %q version %d", file.Format, file.Version, formatName, formatVersion)
	}
	return file, nil
}
