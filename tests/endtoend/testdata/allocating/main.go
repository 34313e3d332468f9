// Command allocating serves a program whose last step needs a given amount of memory.
package main

import (
	"fmt"
	"os"
	"strings"
	"syscall"

	"github.com/gendry-freight/reprise"
)

const spareAddressSpaceBytes = 100 << 20

type allocation struct {
	Mebibytes int
	// LimitedNode is a part of the data directory's path on the node whose machine is short of memory.
	LimitedNode string
}

var (
	releases = reprise.NewTopic[bool]("releases")
	retained []byte
)

// limitAddressSpace stands for a limit that the worker inherits. A test cannot set that on the node, whose own
// address space varies with the machine.
func limitAddressSpace() error {
	statistics, err := os.ReadFile("/proc/self/statm")
	if err != nil {
		return err
	}
	var pageCount int
	_, err = fmt.Sscan(string(statistics), &pageCount)
	if err != nil {
		return err
	}
	var limit syscall.Rlimit
	err = syscall.Getrlimit(syscall.RLIMIT_AS, &limit)
	if err != nil {
		return err
	}
	limit.Cur = min(limit.Cur, uint64(pageCount*os.Getpagesize()+spareAddressSpaceBytes))
	return syscall.Setrlimit(syscall.RLIMIT_AS, &limit)
}

func allocateAfterRelease(tx *reprise.Tx, request allocation) (int, error) {
	releases.Key("all").Receive(tx)
	if strings.Contains(os.Args[0], request.LimitedNode) {
		err := limitAddressSpace()
		if err != nil {
			return 0, err
		}
	}
	retained = make([]byte, request.Mebibytes<<20)
	retained = nil
	return request.Mebibytes, nil
}

func main() { reprise.Serve(reprise.NewProgram("allocate", allocateAfterRelease)) }
