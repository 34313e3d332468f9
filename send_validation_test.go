package reprise_test

import (
	"testing"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/abortcode"
)

func TestMessageThatFailsValidationAbortsItsSender(t *testing.T) {
	for quantity, expectedText := range map[int]string{-1: "-1 is negative", 13: "unsupported quantity"} {
		startProgram(t, func(tx *reprise.Tx) (any, error) {
			orders.Key("a").Send(tx, order{quantity})
			return nil, nil
		}).RequireAbort(abortcode.InvalidArgument, expectedText)
	}
}
