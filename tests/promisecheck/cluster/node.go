package cluster

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// Node is one node process and its directories.
type Node struct {
	record.Node
	ClientAddress string

	binary, topologyPath, directory string
	// process is nil unless the node was started and not killed. exited is closed when it has ended.
	process   *exec.Cmd
	exited    chan struct{}
	isMounted bool
}

func (n *Node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *Node) newCommand(arguments ...string) *exec.Cmd {
	return exec.Command(n.binary, append(arguments,
		"--topology", n.topologyPath, "--group", strconv.Itoa(n.Group), "--slot", strconv.Itoa(n.Slot),
		"--data-dir", n.getPath(dataDirectory), "--runtime-dir", n.getPath(runtimeDirectory))...)
}

func (n *Node) runCommand(arguments ...string) error {
	if output, err := n.newCommand(arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("node %v: reprise %v: %w: %s", n.Node, arguments, err, output)
	}
	return nil
}

// Start starts the node unless it has been started.
func (n *Node) Start() error {
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.getPath("node.log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	process := n.newCommand("node", "--enable-fault-injection")
	process.Env = append(os.Environ(), "GOMAXPROCS=3")
	process.Stdout, process.Stderr = log, log
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := process.Start(); err != nil {
		return err
	}
	exited := make(chan struct{})
	n.process, n.exited = process, exited
	go func() {
		_ = process.Wait() // CheckRunning reports the exit status.
		close(exited)
	}()
	return nil
}

// CheckRunning returns an error if the node has exited by itself. It can then be started again.
func (n *Node) CheckRunning() error {
	if n.process == nil {
		return nil
	}
	select {
	case <-n.exited:
		state := n.process.ProcessState
		n.process = nil
		return fmt.Errorf("node %v exited by itself: %v", n.Node, state)
	default:
		return nil
	}
}

func (n *Node) sendSignal(signal syscall.Signal) error {
	if err := n.CheckRunning(); err != nil || n.process == nil {
		return err
	}
	return n.process.Process.Signal(signal)
}

// Kill sends SIGKILL and waits until the process has ended.
func (n *Node) Kill() error {
	if err := n.sendSignal(syscall.SIGKILL); err != nil || n.process == nil {
		return err
	}
	<-n.exited
	n.process = nil
	return nil
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.sendSignal(syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.sendSignal(syscall.SIGCONT) }

// BlockSlots makes the node drop its traffic from and to slots of its group, and no other.
func (n *Node) BlockSlots(slots []int) error {
	body, err := json.Marshal(map[string][]int{"blocked_slots": append([]int{}, slots...)})
	if err != nil {
		return err
	}
	httpClient := http.Client{Timeout: time.Minute, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := httpClient.Post("http://"+n.ClientAddress+"/debug/partition", "application/json", bytes.NewReader(body))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("node %v: block slots %v: status %s", n.Node, slots, response.Status)
	}
	return nil
}
