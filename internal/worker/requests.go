package worker

import (
	"bufio"
	"io"
	"os"

	"github.com/gendry-freight/reprise/internal/worker/wire"
)

func newRequestReader() io.Reader {
	return bufio.NewReaderSize(os.NewFile(wire.RequestDescriptor, "requests"), 64<<10)
}
