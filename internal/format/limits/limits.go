// Package limits defines the limits and defaults that the API, the SDK and the engine share.
// docs/api.md lists them for users.
package limits

import "time"

// Sizes of single values.
const (
	// MaxIDBytes limits transaction IDs, message IDs, senders, key parts, and the names and values of attributes and labels.
	MaxIDBytes = 256
	// MaxNameBytes limits the names of programs, counters, maps, channels, topics and endpoints.
	MaxNameBytes = 128
	// MaxPayloadBytes limits inputs, results, message payloads, map values, and fetch bodies.
	MaxPayloadBytes = 64 << 10
	// MaxPayloadJSONBytes limits the JSON text that a payload has in addition if its CBOR would change the value.
	MaxPayloadJSONBytes = 4 * MaxPayloadBytes
	// MaxPayloadDepth limits the nesting of arrays and objects in a payload.
	MaxPayloadDepth = 32
	// MaxErrorMessageBytes is the length to which error messages and diagnostics are truncated.
	MaxErrorMessageBytes = 4 << 10
	MaxKeyParts          = 8
	MaxAttributes        = 16
	MaxConsumers         = 1 << 20
	MaxExecutableBytes   = 256 << 20
)

// LabelSeparator follows the name of a label in a filter, so no such name may contain it.
const LabelSeparator = "="

// Sizes of one transaction.
const (
	MaxRecordBytes = 1 << 20
	// MaxEffectBytes limits the encoded effects, and also the encoded operations of one step.
	MaxEffectBytes = 1 << 20
	MaxEffects     = 10_000
	MaxOperations  = 10_000
	MaxSelectCases = 64
	MaxLabels      = 8
	// MaxIdleStages is how many stages in a row may commit under a pending cancellation without a message that preceded it.
	MaxIdleStages = 16
	// MaxTopicPositionBytes limits the positions that a stage inherits in topic keys with retained publications.
	MaxTopicPositionBytes = 4 << 20
	// MaxInterventions is how many of its latest cancellations, terminations and resolutions a transaction keeps.
	MaxInterventions = 1000
)

// Sizes of one request.
const (
	MaxRequestBytes = 8 << 20
	MaxBatchItems   = 10_000
	MaxReadKeys     = 10_000
)

// Durations.
const (
	// DefaultDeadline applies to executables of earlier SDKs. For so long, a transaction without a deadline retains messages.
	DefaultDeadline = 7 * 24 * time.Hour
	// NoDeadline is the stored time until the deadline of a transaction that has none.
	NoDeadline         = 100 * 365 * 24 * time.Hour
	DefaultMessageTTL  = 7 * 24 * time.Hour
	DefaultWaitTimeout = 30 * time.Second
	MaxWaitTimeout     = 10 * time.Minute
	// MaxDuration limits deadlines, TTLs and timeouts.
	MaxDuration = 10 * 365 * 24 * time.Hour
	// DeduplicationMargin is for how long after its TTL a message's ID is still a duplicate. A retry, or an abandoned
	// attempt that a partition delayed, can arrive after a short TTL has ended.
	DeduplicationMargin = time.Hour
)
