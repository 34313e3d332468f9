// Package validation checks requests of the client API against package limits. The Go client and the
// server both use it. Each function returns nil or an INVALID_ARGUMENT error that names the field.
package validation

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/gendry-freight/reprise/api/reprisev1"
	"github.com/gendry-freight/reprise/internal/format/keyspace"
	"github.com/gendry-freight/reprise/internal/format/limits"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/request"
)

// NewError returns an INVALID_ARGUMENT error about field.
func NewError(field, format string, arguments ...any) *reprisev1.Error {
	return reprisev1.NewError(reprisev1.ErrorCode_ERROR_CODE_INVALID_ARGUMENT, "%s: %s", field, fmt.Sprintf(format, arguments...))
}

// CheckWrite checks a write. An error names the field of the write's API message.
func CheckWrite(write *request.Write) *reprisev1.Error {
	switch {
	case write.Kind == request.Start:
		if err := keyspace.CheckStartID(write.ID); err != nil {
			return cmp.Or(CheckID(write.ID), NewError("id", "%v", err))
		}
		return cmp.Or(
			CheckID(write.ID),
			checkRequiredText("program", write.Name, limits.MaxNameBytes),
			checkPayload("input", write.Payload),
			checkDuration("deadline_ms", write.DurationMs, limits.MaxDuration),
			CheckLabels("labels", write.Attributes),
		)
	case write.Kind.IsAbort():
		return cmp.Or(CheckID(write.ID), checkText("subject", write.Sender, limits.MaxIDBytes))
	case write.Kind == request.Publication && write.Consumers != 0:
		return NewError("consumers", "must be 0 for a publication, got %d", write.Consumers)
	case write.Recipient != "" && (write.Kind == request.Publication || write.Consumers > 1):
		return NewError("recipient", "must be empty for a publication and for several consumers")
	case write.Recipient != "" && (len(write.Key) != 1 || write.Key[0] != write.Recipient):
		return NewError("key", "must be empty or equal to recipient, which receives on the key tx.ID(); tell its messages apart by attributes")
	case write.Consumers > limits.MaxConsumers:
		return NewError("consumers", "%d exceeds the limit of %d", write.Consumers, limits.MaxConsumers)
	}
	return cmp.Or(
		checkRequiredText("id", write.ID, limits.MaxIDBytes),
		checkRequiredText("name", write.Name, limits.MaxNameBytes),
		checkKey(write.Key),
		checkText("sender", write.Sender, limits.MaxIDBytes),
		checkPayload("payload", write.Payload),
		checkTextMap("attributes", write.Attributes, limits.MaxAttributes),
		checkDuration("ttl_ms", write.DurationMs, limits.MaxDuration),
	)
}

func checkKey(parts []string) *reprisev1.Error {
	if err := checkCount("key", len(parts), "parts", limits.MaxKeyParts); err != nil {
		return err
	}
	for index, part := range parts {
		if err := checkText("", part, limits.MaxIDBytes); err != nil {
			return prefixElement(err, "key", index)
		}
	}
	return nil
}

// CheckLabels checks the labels of a start or of a filter.
func CheckLabels(field string, labels map[string]string) *reprisev1.Error {
	if len(labels) == 0 {
		return nil
	}
	for name := range labels {
		if strings.Contains(name, limits.LabelSeparator) {
			return NewError(field, "the name %q contains %q", payload.Abbreviate(name), limits.LabelSeparator)
		}
	}
	return checkTextMap(field, labels, limits.MaxLabels)
}

func checkTextMap(field string, entries map[string]string, maxCount int) *reprisev1.Error {
	if err := checkCount(field, len(entries), "entries", maxCount); err != nil {
		return err
	}
	for name, value := range entries {
		if err := cmp.Or(checkRequiredText(" name", name, limits.MaxIDBytes), checkText("", value, limits.MaxIDBytes)); err != nil {
			err.Message = fmt.Sprintf("%s[%q]%s", field, payload.Abbreviate(name), err.Message)
			return err
		}
	}
	return nil
}

// CheckID checks the ID of a transaction or a stage.
func CheckID(id string) *reprisev1.Error {
	return checkRequiredText("id", keyspace.TrimStage(id), limits.MaxIDBytes)
}

// CheckIDs checks each ID of a look-up, but not their number.
func CheckIDs(ids []string) *reprisev1.Error {
	for index, id := range ids {
		if err := checkRequiredText("", keyspace.TrimStage(id), limits.MaxIDBytes); err != nil {
			return prefixElement(err, "ids", index)
		}
	}
	return nil
}

// CheckBatchSize checks the number of writes or IDs in one request.
func CheckBatchSize(field string, itemCount int) *reprisev1.Error {
	return checkCount(field, itemCount, "items", limits.MaxBatchItems)
}

// CheckWait checks a request to wait for a transaction.
func CheckWait(request *reprisev1.WaitRequest) *reprisev1.Error {
	return cmp.Or(CheckID(request.GetId()), checkDuration("timeout_ms", request.GetTimeoutMs(), limits.MaxWaitTimeout))
}

// CheckRead checks a snapshot read.
func CheckRead(request *reprisev1.ReadRequest) *reprisev1.Error {
	if len(request.GetKeys()) == 0 {
		return NewError("keys", "must not be empty")
	}
	if err := checkCount("keys", len(request.GetKeys()), "items", limits.MaxReadKeys); err != nil {
		return err
	}
	for index, key := range request.GetKeys() {
		err := cmp.Or(
			checkText(".counter", key.GetCounter(), limits.MaxNameBytes),
			checkText(".map", key.GetMap(), limits.MaxNameBytes),
			checkText(".key", key.GetKey(), limits.MaxIDBytes),
		)
		if (key.GetCounter() == "") == (key.GetMap() == "") {
			err = NewError("", "exactly one of counter and map must be set")
		}
		if err != nil {
			return prefixElement(err, "keys", index)
		}
	}
	return nil
}

// CheckGroup checks that a cluster of groupCount groups has the given group.
func CheckGroup(group uint32, groupCount int) *reprisev1.Error {
	if int64(group) >= int64(groupCount) {
		return NewError("group", "%d is outside the range 0 to %d", group, groupCount-1)
	}
	return nil
}

// CheckExecutable checks the size of a deployment's executable.
func CheckExecutable(executable []byte) *reprisev1.Error {
	if len(executable) == 0 {
		return NewError("executable", "must not be empty")
	}
	return checkCount("executable", len(executable), "bytes", limits.MaxExecutableBytes)
}

// CheckDeploymentID checks that id has the form in which staging returns it.
func CheckDeploymentID(id string) *reprisev1.Error {
	if digest, err := hex.DecodeString(id); err != nil || len(digest) != sha256.Size || hex.EncodeToString(digest) != id {
		return NewError("id", "%q is not %d lowercase hexadecimal digits", payload.Abbreviate(id), 2*sha256.Size)
	}
	return nil
}

// prefixElement completes an error about a part of a list's element. Formatting the index only after
// a failure keeps the checks free of allocations.
func prefixElement(err *reprisev1.Error, field string, index int) *reprisev1.Error {
	err.Message = fmt.Sprintf("%s[%d]%s", field, index, err.Message)
	return err
}

func checkCount(field string, count int, unit string, limit int) *reprisev1.Error {
	if count > limit {
		return NewError(field, "%d %s exceed the limit of %d", count, unit, limit)
	}
	return nil
}

func checkRequiredText(field, text string, maxBytes int) *reprisev1.Error {
	if text == "" {
		return NewError(field, "must not be empty")
	}
	return checkText(field, text, maxBytes)
}

func checkText(field, text string, maxBytes int) *reprisev1.Error {
	if !utf8.ValidString(text) {
		return NewError(field, "%q is not valid UTF-8", payload.Abbreviate(text))
	}
	return checkCount(field, len(text), "bytes", maxBytes)
}

func checkPayload(field string, parts payload.Parts) *reprisev1.Error {
	if err := checkCount(field, len(parts.CBOR), "bytes", limits.MaxPayloadBytes); err != nil {
		return err
	}
	if err := parts.Validate(); err != nil {
		return NewError(field, "%v", err)
	}
	return nil
}

func checkDuration(field string, milliseconds int64, limit time.Duration) *reprisev1.Error {
	if milliseconds < 0 || milliseconds > limit.Milliseconds() {
		return NewError(field, "%d is outside the range 0 to %d", milliseconds, limit.Milliseconds())
	}
	return nil
}
