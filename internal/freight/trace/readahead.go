package trace

import "errors"

const (
	eventsPerChunk      = 1024
	readAheadChunkCount = 16
)

var errConsumerStopped = errors.New("the consumer of the trace has stopped")

// ReadAhead returns a Source with the events of source, which it runs on another goroutine, ahead of the consumer.
// source must not modify the slices and pointers of an event that it has emitted.
func ReadAhead(source Source) Source {
	return func(consume func(*Event) error) error {
		// Each channel can hold all chunks, so no send blocks.
		emptyChunks, filledChunks := make(chan []Event, readAheadChunkCount), make(chan []Event, readAheadChunkCount)
		for range readAheadChunkCount {
			emptyChunks <- nil
		}
		var sourceErr error
		go func() {
			defer close(filledChunks)
			sourceErr = fillChunks(source, emptyChunks, filledChunks)
		}()
		defer func() {
			close(emptyChunks)
			for range filledChunks { // The source must have returned before it is called again.
			}
		}()
		for chunk := range filledChunks {
			for index := range chunk {
				if err := consume(&chunk[index]); err != nil {
					return err
				}
			}
			emptyChunks <- chunk[:0]
		}
		return sourceErr
	}
}

func fillChunks(source Source, emptyChunks <-chan []Event, filledChunks chan<- []Event) error {
	chunk, isOpen := <-emptyChunks
	err := source(func(event *Event) error {
		chunk = append(chunk, *event)
		if len(chunk) == eventsPerChunk {
			filledChunks <- chunk
			chunk, isOpen = <-emptyChunks
		}
		if !isOpen {
			return errConsumerStopped
		}
		return nil
	})
	if isOpen {
		filledChunks <- chunk
	}
	return err
}
