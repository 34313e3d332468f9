package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"syscall"

	"github.com/gendry-freight/reprise/internal/format/buildinfo"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
)

// superviseBridge runs the bridge as a child with the arguments of this process, and repeats its signals. It returns the
// bridge's client port once the upgrade is committed, or nil if the bridge has ended. In the first case the bridge keeps
// running until it has answered its calls.
func superviseBridge(ctx context.Context, reloadSignal chan os.Signal) (*net.TCPListener, error) {
	path, err := prepareBridge()
	if err != nil {
		return nil, err
	}
	own, other, err := newSocketPair()
	if err != nil {
		return nil, err
	}
	defer own.Close()
	bridge := exec.Command(path, os.Args[1:]...)
	bridge.Env = append(os.Environ(), parentVariable+"="+buildinfo.BridgeSuccessorVariable)
	bridge.Stdout, bridge.Stderr, bridge.ExtraFiles = os.Stdout, os.Stderr, []*os.File{other}
	started, exited, received := make(chan struct{}), make(chan error, 1), make(chan *net.TCPListener, 1)
	signal.Ignore(syscall.SIGHUP) // The bridge inherits that, so no reload ends it during its start.
	go func() { exited <- childprocess.Run(bridge, func() { close(started) }) }()
	select {
	case <-started:
	case err := <-exited:
		return nil, errors.Join(err, other.Close())
	}
	signal.Notify(reloadSignal, syscall.SIGHUP)
	_ = other.Close() // The bridge has its own descriptor.
	go func() {
		if listener := receiveListener(own); listener != nil {
			received <- listener
		}
	}()
	// A signal fails only if the bridge has ended.
	defer context.AfterFunc(ctx, func() { _ = bridge.Process.Signal(syscall.SIGTERM) })()
	for {
		select {
		case listener := <-received:
			return listener, nil
		case <-reloadSignal:
			_ = bridge.Process.Signal(syscall.SIGHUP)
		case err := <-exited:
			if status, _ := bridge.ProcessState.Sys().(syscall.WaitStatus); err == nil || ctx.Err() != nil && status.Signal() == syscall.SIGTERM {
				return nil, nil
			}
			return nil, fmt.Errorf("%s: %w", buildinfo.Bridge6.Name, err)
		}
	}
}

func newSocketPair() (own *net.UnixConn, other *os.File, err error) {
	descriptors, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	syscall.CloseOnExec(descriptors[1])
	file, other := os.NewFile(uintptr(descriptors[0]), "bridge"), os.NewFile(uintptr(descriptors[1]), "parent")
	defer file.Close()
	connection, err := net.FileConn(file)
	if err != nil {
		return nil, nil, errors.Join(err, other.Close())
	}
	return connection.(*net.UnixConn), other, nil
}

// receiveListener returns nil if the bridge ends without passing its client port.
func receiveListener(connection *net.UnixConn) *net.TCPListener {
	control := make([]byte, syscall.CmsgSpace(4))
	_, controlBytes, _, _, _ := connection.ReadMsgUnix(make([]byte, 1), control)
	messages, _ := syscall.ParseSocketControlMessage(control[:controlBytes])
	if len(messages) == 0 {
		return nil
	}
	descriptors, _ := syscall.ParseUnixRights(&messages[0])
	if len(descriptors) == 0 {
		return nil
	}
	file := os.NewFile(uintptr(descriptors[0]), "client port")
	defer file.Close()
	listener, _ := net.FileListener(file)
	received, _ := listener.(*net.TCPListener)
	return received
}
