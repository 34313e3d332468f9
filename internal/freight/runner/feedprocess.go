package runner

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// FeedAnnouncementFormat is the first line that `freight feed` prints, with its address and public key.
const FeedAnnouncementFormat = "feed listening on %s with public key %s\n"

// feedProcess is a `freight feed` child.
type feedProcess struct {
	address string
	kill    context.CancelFunc
	// exitErr is set before exited is closed.
	exited  chan struct{}
	exitErr error
}

func startFeedProcess(executable string, arguments []string) (*feedProcess, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	ctx, kill := context.WithCancel(context.Background())
	process := &feedProcess{kill: kill, exited: make(chan struct{})}
	command := exec.CommandContext(ctx, executable, append([]string{"feed", "--listen", "127.0.0.1:0"}, arguments...)...)
	var errorOutput bytes.Buffer
	command.Stdout, command.Stderr = writer, &errorOutput
	go func() {
		defer close(process.exited)
		defer writer.Close()
		err := childprocess.Run(command, nil)
		process.exitErr = fmt.Errorf("the feed exited unexpectedly (%v): %.2000s", err, strings.TrimSpace(errorOutput.String()))
	}()
	var publicKey string
	if _, err := fmt.Fscanf(bufio.NewReader(reader), FeedAnnouncementFormat, &process.address, &publicKey); err != nil {
		process.stopProcess()
		return nil, process.exitErr
	}
	return process, nil
}

func (p *feedProcess) stopProcess() {
	p.kill()
	<-p.exited
}
