package localcluster

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise/internal/auth/credentials"
	"github.com/gendry-freight/reprise/internal/platform"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// logTailBytes limits Exit.LogTail.
const logTailBytes = 4 << 10

// node is one position in the topology, across the processes that run it.
type node struct {
	id platform.NodeID
	// faultMutex serializes the methods that start, signal or partition this node.
	faultMutex sync.Mutex
	// blockedSlots is the partition that the node should have, and appliedBlockedSlots the one that its
	// process has. faultMutex guards both.
	blockedSlots, appliedBlockedSlots []int

	mutex sync.Mutex
	// process is nil while the node is down.
	process *process
	// exitedCPUTime is the CPU time of earlier processes and their workers.
	exitedCPUTime     time.Duration
	peakResidentBytes int64
}

// process is one run of a node. The node's mutex guards the fields below exited.
type process struct {
	handle    *os.Process
	startTime time.Time
	exited    chan struct{}

	isPaused bool
	isKilled bool
	// cpuTime is the highest sample, including workers.
	cpuTime time.Duration
}

// Exit describes a node process that ended without Kill, Erase, Restart or Stop.
type Exit struct {
	Node platform.NodeID
	// Status is the exit status or signal.
	Status  string
	LogFile string
	// LogTail is the end of the process's output.
	LogTail string
}

// Error implements the error interface.
func (e Exit) Error() string {
	return fmt.Sprintf("node %v exited unexpectedly (%s); end of %s:\n%s", e.Node, e.Status, e.LogFile, e.LogTail)
}

// GetUnexpectedExits returns the unexpected exits since Start, oldest first.
func (c *Cluster) GetUnexpectedExits() []Exit {
	c.exitMutex.Lock()
	defer c.exitMutex.Unlock()
	return slices.Clone(c.unexpectedExits)
}

// GetExitSignal returns a channel that is closed at the first unexpected exit.
func (c *Cluster) GetExitSignal() <-chan struct{} { return c.exitSignal }

func (c *Cluster) recordUnexpectedExit(exit Exit) {
	c.exitMutex.Lock()
	defer c.exitMutex.Unlock()
	if len(c.unexpectedExits) == 0 {
		close(c.exitSignal)
	}
	c.unexpectedExits = append(c.unexpectedExits, exit)
}

// startNode starts a process for a node that is down.
func (c *Cluster) startNode(node *node) error {
	logFile, err := os.OpenFile(c.GetPaths(node.id).LogFile, os.O_CREATE|os.O_RDWR|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start node %v: %w", node.id, err)
	}
	arguments := append([]string{"node"}, c.getNodeFlags(node.id, c.GetTopologyPath())...)
	if !c.config.DisableFaultInjection {
		arguments = append(arguments, "--enable-fault-injection")
	}
	if c.config.Secure {
		arguments = append(arguments, "--credentials", credentials.GetNodeDirectory(c.GetCredentialsDirectory(), node.id))
	}
	command := exec.Command(c.config.Binary, append(arguments, c.config.NodeArguments...)...)
	command.Stdout, command.Stderr, command.Env = logFile, logFile, c.getEnvironment()
	node.appliedBlockedSlots = nil

	startResult := make(chan error)
	go func() {
		defer logFile.Close()
		err := childprocess.Run(command, func() {
			node.mutex.Lock()
			node.process = &process{handle: command.Process, startTime: time.Now(), exited: make(chan struct{})}
			node.mutex.Unlock()
			startResult <- nil
		})
		if command.Process == nil {
			startResult <- fmt.Errorf("start node %v: %w", node.id, err)
			return
		}
		c.handleExit(node, command.ProcessState, logFile)
	}()
	return <-startResult
}

func (c *Cluster) handleExit(node *node, state *os.ProcessState, logFile *os.File) {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	process := node.process
	node.process = nil
	// The exit status omits workers that the node had not reaped, and the sample omits recent CPU time.
	node.exitedCPUTime += max(process.cpuTime, state.UserTime()+state.SystemTime())
	if !process.isKilled {
		c.recordUnexpectedExit(Exit{Node: node.id, Status: state.String(), LogFile: logFile.Name(), LogTail: readLogTail(logFile)})
	}
	close(process.exited)
}

func readLogTail(logFile *os.File) string {
	size, _ := logFile.Seek(0, io.SeekEnd)
	tail, _ := io.ReadAll(io.NewSectionReader(logFile, max(0, size-logTailBytes), logTailBytes))
	return strings.TrimSpace(string(tail))
}

// getProcess returns a copy of the node's process state, or false if the node is down.
func (n *node) getProcess() (process, bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return process{}, false
	}
	return *n.process, true
}

// isRunning reports whether the node is neither down nor paused.
func (n *node) isRunning() bool {
	process, ok := n.getProcess()
	return ok && !process.isPaused
}

func (n *node) setPaused(isPaused bool) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil {
		return fmt.Errorf("node %v is down", n.id)
	}
	n.process.isPaused = isPaused
	if isPaused {
		return n.process.handle.Signal(syscall.SIGSTOP)
	}
	return n.process.handle.Signal(syscall.SIGCONT)
}

// hasStopped reports whether the node has obeyed SIGSTOP, or has exited.
func (n *node) hasStopped() bool {
	process, isUp := n.getProcess()
	if !isUp {
		return true
	}
	stat, err := readProcessStat(process.handle.Pid)
	return err != nil || stat.State == "T" || stat.State == "t"
}

// killNodes kills the nodes and their workers, and waits until all have exited. It first stops the
// nodes, so that they start and reap no worker while the workers are listed, measured and killed.
func killNodes(nodes ...*node) {
	for _, node := range nodes {
		_ = node.setPaused(true) // It fails only if the node is down.
	}
	table := readProcessTable()
	var kills sync.WaitGroup
	for _, node := range nodes {
		kills.Go(func() { node.killProcesses(table) })
	}
	kills.Wait()
}

func (n *node) killProcesses(table processTable) {
	n.sampleUsage(table)
	n.mutex.Lock()
	process := n.process
	if process != nil {
		process.isKilled = true
	}
	n.mutex.Unlock()
	if process == nil {
		return
	}
	workers := table.getDescendants(process.handle.Pid)
	for _, worker := range workers {
		_ = syscall.Kill(worker.PID, syscall.SIGKILL) // It fails only if the worker has exited.
	}
	_ = process.handle.Kill() // It fails only if the node has exited.
	<-process.exited
	for _, worker := range workers {
		for isAlive(worker) {
			time.Sleep(time.Millisecond)
		}
	}
}
