package main

import (
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
)

const (
	barRefreshInterval = 100 * time.Millisecond
	// progressLineInterval keeps the log of a scheduled job short.
	progressLineInterval = 10 * time.Second
)

// byteProgress shows the progress of a transfer on standard error: as a bar on a terminal, and as an occasional
// line elsewhere. It is safe for concurrent use.
type byteProgress struct {
	output      io.Writer
	description string

	mutex sync.Mutex
	// bar is nil unless output is a terminal.
	bar                   *progressbar.ProgressBar
	doneBytes, totalBytes int64
	lastLineTime          time.Time
}

// newByteProgress takes zero for a total that is not known yet.
func newByteProgress(command *cobra.Command, description string, totalBytes int64) *byteProgress {
	p := &byteProgress{output: command.ErrOrStderr(), description: description, totalBytes: totalBytes, lastLineTime: time.Now()}
	if isTerminal(p.output) {
		p.bar = progressbar.NewOptions64(totalBytes+1, progressbar.OptionSetWriter(p.output), progressbar.OptionSetDescription(description),
			progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true), progressbar.OptionShowCount(), progressbar.OptionShowTotalBytes(true),
			progressbar.OptionThrottle(barRefreshInterval), progressbar.OptionSetWidth(20), progressbar.OptionSetRenderBlankState(true))
	}
	return p
}

func (p *byteProgress) addBytes(byteCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneBytes += int64(byteCount)
	p.renderLocked()
}

func (p *byteProgress) setBytes(doneBytes, totalBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.doneBytes, p.totalBytes = doneBytes, totalBytes
	p.renderLocked()
}

func (p *byteProgress) renderLocked() {
	if p.bar != nil {
		// A bar that reaches its maximum ends permanently, but the total may still grow.
		if maximum := max(p.doneBytes, p.totalBytes) + 1; maximum != p.bar.GetMax64() {
			p.bar.ChangeMax64(maximum)
		}
		_ = p.bar.Set64(p.doneBytes) // A failed write to the terminal does not affect the transfer.
	} else if time.Since(p.lastLineTime) >= progressLineInterval {
		p.lastLineTime = time.Now()
		fmt.Fprintf(p.output, "%s: %s of %s\n", p.description, formatByteCount(p.doneBytes), formatByteCount(p.totalBytes))
	}
}

// clearBar removes the bar until the next update.
func (p *byteProgress) clearBar() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}

func (p *byteProgress) printNotice(text string) {
	p.clearBar()
	fmt.Fprintln(p.output, text)
}
