package bankcheck

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gendry-freight/reprise/examples/freight/settlement"
	"github.com/gendry-freight/reprise/internal/freight/feed"
	"github.com/gendry-freight/reprise/internal/freight/runner"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
	"github.com/gendry-freight/reprise/internal/topology"
	"github.com/gendry-freight/reprise/tests/bankcheck/schema"
)

var (
	freightFlags = flag.String("freight", "", "run 'freight bench' with these `flags` until each disaster, such as '--rate 30000'")
	loadDuration = flag.Duration("load", 500*time.Millisecond, "the least `duration` of the load before each disaster")
)

// startFreightCommand returns the output of a process that runs until stop or the end of the test.
func (d *disasterDrill) startFreightCommand(arguments ...string) (output *bufio.Reader, stop func()) {
	ctx, cancel := context.WithCancel(d.Context())
	reader, writer := io.Pipe()
	command, exited := exec.CommandContext(ctx, filepath.Join(filepath.Dir(d.config.Binary), "freight"), arguments...), make(chan struct{})
	command.Stdout, command.Stderr, command.Env = writer, writer, append(command.Environ(), "TMPDIR="+d.TempDir())
	go func() {
		defer close(exited)
		writer.CloseWithError(childprocess.Run(command, nil))
	}()
	stop = func() {
		cancel()
		reader.Close()
		<-exited
	}
	d.Cleanup(stop)
	return bufio.NewReader(reader), stop
}

func (d *disasterDrill) startFeed() {
	if *freightFlags == "" {
		return
	}
	output, _ := d.startFreightCommand("feed", "--listen", "127.0.0.1:0")
	var publicKey string
	_, err := fmt.Fscanf(output, runner.FeedAnnouncementFormat, &d.feedAddress, &publicKey)
	testkit.RequireNoError(d, err)
	d.config.Endpoints[settlement.FuelPriceEndpoint] = topology.Endpoint{
		URL: feed.NewClient(d.feedAddress).GetQuoteURL(), Idempotent: true, ReadOnly: new(true), PublicKeys: []string{publicKey},
	}
}

// startFreight returns once the steady phase begins. checkFreight fails the test if that has ended, and logs its progress.
func (d *disasterDrill) startFreight() (checkFreight func()) {
	if *freightFlags == "" {
		d.stopFreight = func() {}
		return func() {}
	}
	var output *bufio.Reader
	output, d.stopFreight = d.startFreightCommand(append([]string{
		"bench", "--cluster", strings.Join(d.cluster.GetClientAddresses(), ","), "--feed", d.feedAddress,
		"--prefix", fmt.Sprintf("load-%d-", len(d.starts)), "--duration", (*loadDuration + 6*time.Second).String(),
	}, strings.Fields(*freightFlags)...)...)
	for text, isPlaying := "", false; !isPlaying; {
		line, err := output.ReadString('\n')
		text += line
		if err != nil {
			d.Fatalf("freight bench has ended with %v:\n%s", err, text)
		}
		isPlaying = strings.Contains(text, "trial 1:") && strings.HasPrefix(line, "playing")
	}
	const maxLineCount = 1 << 12
	lines := make(chan string, maxLineCount)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			lines <- scanner.Text()
		}
	}()
	return func() {
		for {
			select {
			case line, isRunning := <-lines:
				if !isRunning {
					d.Fatal("freight bench has ended before the disaster")
				}
				d.Log("freight:", line)
			default:
				return
			}
		}
	}
}

// logRequestLatency reports the time from a start to its first request. It omits payments that need a lock or have met a fault.
func (d *disasterDrill) logRequestLatency(starts []*drillStart) {
	const margin = 2 * time.Second
	var latencies []time.Duration
	for _, start := range starts {
		if start.request.Input.(schema.Payment).LockKey != "" || d.faultAt.Sub(start.sentAt) < margin {
			continue
		}
		requestTime := d.faultAt
		if stored, exists := d.bank.firstRequestTimes.Load(start.request.ID); exists {
			requestTime = stored.(time.Time)
		}
		latencies = append(latencies, requestTime.Sub(start.sentAt))
	}
	slices.Sort(latencies)
	if len(latencies) > 0 {
		d.Logf("from a start to its first request: p50 %v, p99 %v of %d", latencies[len(latencies)/2], latencies[len(latencies)*99/100], len(latencies))
	}
}
