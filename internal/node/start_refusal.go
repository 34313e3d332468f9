package node

import "github.com/gendry-freight/reprise/internal/format/request"

// minPrecheckedStarts is the number of starts in a batch from which their hashing outweighs a further call of a stage.
const minPrecheckedStarts = 256

// submitUnrefusedWrites passes writes to submit, without the starts if refuseStarts returns their error. submit hashes
// each input before admission, so the retries of refused starts would otherwise prolong an overload.
func submitUnrefusedWrites(
	writes []request.Write, refuseStarts func(startCount int) *request.Error,
	submit func([]request.Write) ([]request.WriteResult, error),
) ([]request.WriteResult, error) {
	startCount := 0
	for i := range writes {
		if writes[i].Kind == request.Start {
			startCount++
		}
	}
	if startCount < minPrecheckedStarts {
		return submit(writes)
	}
	refusal := refuseStarts(startCount)
	if refusal == nil {
		return submit(writes)
	}
	others := make([]request.Write, 0, len(writes)-startCount)
	for i := range writes {
		if writes[i].Kind != request.Start {
			others = append(others, writes[i])
		}
	}
	// An empty batch is submitted too, so that the refusal waits for a confirmation like any other answer.
	otherResults, err := submit(others)
	if err != nil {
		return nil, err
	}
	results := make([]request.WriteResult, len(writes))
	for i := range writes {
		if writes[i].Kind == request.Start {
			results[i].Error = refusal
		} else {
			results[i], otherResults = otherResults[0], otherResults[1:]
		}
	}
	return results, nil
}
