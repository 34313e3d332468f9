package cluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/tests/promisecheck/operator"
	"github.com/gendry-freight/reprise/tests/promisecheck/record"
)

// Node is one node process and its directories.
type Node struct {
	record.Node
	ClientAddress string
	// Binary is the executable of the next start.
	Binary string

	directory string
	operator  *operator.Operator
	// addresses are those in the node's own topology file.
	addresses []Addresses
	// process is nil unless the node was started and not killed. exited is closed when it has ended.
	process   *exec.Cmd
	exited    chan struct{}
	isMounted bool
}

func (n *Node) getPath(name string) string { return filepath.Join(n.directory, name) }

func (n *Node) addPositionFlags(arguments ...string) []string {
	return append(arguments, "--topology", n.getPath(topologyFile), "--group", strconv.Itoa(n.Group), "--slot", strconv.Itoa(n.Slot),
		"--data-dir", n.getPath(dataDirectory))
}

func (n *Node) addNodeFlags(arguments ...string) []string {
	return append(n.addPositionFlags(arguments...), "--runtime-dir", n.getPath(runtimeDirectory))
}

func (n *Node) runCommand(arguments ...string) error {
	_, err := operator.RunExecutable(n.Binary, n.addNodeFlags(arguments...)...)
	return err
}

// Start starts the node unless it has been started.
func (n *Node) Start() error {
	if n.process != nil {
		return nil
	}
	log, err := os.OpenFile(n.getPath(logFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	credentialsDirectory := filepath.Join(n.operator.CredentialsDirectory, "nodes", fmt.Sprintf("%d-%d", n.Group, n.Slot))
	process := exec.Command(n.Binary, n.addNodeFlags("node", "--enable-fault-injection", "--credentials", credentialsDirectory)...)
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

// Kill sends SIGKILL and waits until the process and its bridge have ended.
func (n *Node) Kill() error {
	if err := n.sendSignal(syscall.SIGKILL); err != nil || n.process == nil {
		return err
	}
	<-n.exited
	n.process = nil
	return n.waitUntilUnlocked()
}

// waitUntilUnlocked waits until no process has locked the data directory. A bridge is a child that ends shortly after its parent.
func (n *Node) waitUntilUnlocked() error {
	directory, err := os.Open(n.getPath(dataDirectory))
	if err != nil {
		return err
	}
	defer directory.Close()
	for deadline := time.Now().Add(stopTimeout); ; time.Sleep(time.Millisecond) {
		err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			// Close would not suffice, because a child between fork and exec shares the descriptor.
			return syscall.Flock(int(directory.Fd()), syscall.LOCK_UN)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the data directory of node %v is locked %v after its end: %w", n.Node, stopTimeout, err)
		}
	}
}

// stopTimeout is the sum of the documented limits of a graceful stop, and one second.
const stopTimeout = 21 * time.Second

// Stop sends SIGTERM, and fails unless the node exits with status 0.
func (n *Node) Stop() error {
	if err := n.sendSignal(syscall.SIGTERM); err != nil || n.process == nil {
		return err
	}
	return n.WaitForExit(0)
}

// WaitForExit fails unless the started node exits with expectedStatus within stopTimeout. It kills a node that does not exit.
func (n *Node) WaitForExit(expectedStatus int) error {
	select {
	case <-n.exited:
	case <-time.After(stopTimeout):
		return errors.Join(fmt.Errorf("node %v has not exited within %v", n.Node, stopTimeout), n.Kill())
	}
	state := n.process.ProcessState
	n.process = nil
	if state.ExitCode() != expectedStatus {
		return fmt.Errorf("node %v ended with %v, expected exit status %d", n.Node, state, expectedStatus)
	}
	return nil
}

// ReloadInvalidTopology sends SIGHUP with a topology file that cannot be parsed. Cluster.ReloadEndpoints repairs the file.
func (n *Node) ReloadInvalidTopology() error {
	return errors.Join(os.WriteFile(n.getPath(topologyFile), []byte("[endpoints"), 0o644), n.sendSignal(syscall.SIGHUP))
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
	_, err = n.operator.CallPath(n.ClientAddress, n.operator.AdminToken, "/debug/partition", body)
	return err
}
