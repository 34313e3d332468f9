//go:build !linux

package worker

import (
	"io"
	"os"

	"github.com/gendry-freight/reprise/internal/program/worker/protocol"
)

func openRequestPipe() io.Reader { return os.NewFile(protocol.RequestDescriptor, "requests") }

func openResponsePipe() io.Writer { return os.NewFile(protocol.ResponseDescriptor, "responses") }
