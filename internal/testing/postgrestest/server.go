// Package postgrestest runs a PostgreSQL server for one test, on its own port and data directory.
package postgrestest

import (
	"context"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/gendry-freight/reprise/internal/localcluster/loopback"
	"github.com/gendry-freight/reprise/internal/platform/childprocess"
	"github.com/gendry-freight/reprise/internal/testing/testkit"
)

// nobodyID is the user and group of the server if the test runs as root, which PostgreSQL refuses.
const nobodyID = 65534

// Server is a PostgreSQL server that stops with its test.
type Server struct {
	// URL connects as the superuser.
	URL string

	t                                    testing.TB
	binaryDirectory, dataDirectory, port string
	settings                             []string
	// process is nil while the server is stopped.
	process *os.Process
	exited  chan struct{}
}

// Start creates a server. Each of settings has the form NAME=VALUE. Unless they say otherwise, it does not call fsync.
func Start(t testing.TB, settings ...string) *Server {
	t.Helper()
	var ports loopback.Reservations
	t.Cleanup(ports.Release)
	address, err := ports.Reserve(0)
	testkit.RequireNoError(t, err)
	s := &Server{URL: "postgres://postgres@" + address + "/postgres?sslmode=disable", t: t, binaryDirectory: findBinaryDirectory(t), settings: settings}
	_, s.port, _ = net.SplitHostPort(address)
	parentDirectory := os.TempDir()
	if os.Geteuid() == 0 {
		parentDirectory = "/tmp" // Another user may have no access to root's TMPDIR.
	}
	s.dataDirectory, err = os.MkdirTemp(parentDirectory, "reprise-postgres-")
	testkit.RequireNoError(t, err)
	t.Cleanup(func() {
		s.Crash()
		testkit.RequireNoError(t, os.RemoveAll(s.dataDirectory))
	})
	if os.Geteuid() == 0 {
		testkit.RequireNoError(t, os.Chown(s.dataDirectory, nobodyID, nobodyID))
	}
	if output, err := s.newCommand("initdb", "--username=postgres", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	s.Restart()
	return s
}

// findBinaryDirectory searches PATH, and the directories into which `make postgres` installs.
func findBinaryDirectory(t testing.TB) string {
	if path, err := exec.LookPath("initdb"); err == nil {
		return filepath.Dir(path)
	}
	modulePath, err := exec.Command("go", "env", "GOMOD").Output()
	testkit.RequireNoError(t, err)
	checkoutDirectory := filepath.Dir(strings.TrimSpace(string(modulePath)))
	for _, pattern := range []string{"/usr/lib/postgresql/*/bin/initdb", filepath.Join(checkoutDirectory, "bin/postgres/bin/initdb")} {
		if paths, _ := filepath.Glob(pattern); len(paths) > 0 {
			return filepath.Dir(paths[len(paths)-1])
		}
	}
	t.Fatal("PostgreSQL is not installed; run 'make postgres', or add the directory of initdb to PATH")
	return ""
}

func (s *Server) newCommand(name string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(s.binaryDirectory, name), append([]string{"-D", s.dataDirectory}, arguments...)...)
	command.Dir = s.dataDirectory
	if os.Geteuid() == 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
	}
	return command
}

// Restart starts the stopped server, and waits until it accepts connections.
func (s *Server) Restart() {
	s.t.Helper()
	// Shared memory in the data directory leaves nothing behind if the test process is killed.
	arguments := []string{"--port=" + s.port, "--listen_addresses=127.0.0.1", "--unix_socket_directories=", "--fsync=off", "--dynamic_shared_memory_type=mmap"}
	for _, setting := range s.settings {
		arguments = append(arguments, "--"+setting)
	}
	logFile, err := os.Create(filepath.Join(s.t.TempDir(), "postgres.log"))
	testkit.RequireNoError(s.t, err)
	defer logFile.Close()
	command, started, exited := s.newCommand("postgres", arguments...), make(chan *os.Process, 1), make(chan struct{})
	command.Stderr = logFile
	go func() {
		defer close(exited)
		defer close(started)
		_ = childprocess.Run(command, func() { started <- command.Process }) // The wait below reports an early exit.
	}()
	s.process, s.exited = <-started, exited
	testkit.WaitUntil(s.t, "PostgreSQL accepts connections", func() bool {
		select {
		case <-exited:
			output, _ := os.ReadFile(logFile.Name())
			s.t.Fatalf("postgres has exited:\n%s", output)
		default:
		}
		connection, err := pgx.Connect(s.t.Context(), s.URL)
		return err == nil && connection.Close(s.t.Context()) == nil
	})
}

// Crash stops the server without a checkpoint, so that Restart recovers from the write-ahead log.
func (s *Server) Crash() {
	if s.process != nil {
		_ = s.process.Signal(syscall.SIGQUIT) // The process may have exited.
		<-s.exited
		s.process = nil
	}
}

// TryQuery runs statements on a new connection. It returns the rows of the last one as text, with "NULL" for a null.
func (s *Server) TryQuery(statements string) (rows [][]string, err error) {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, s.URL+"&timezone=UTC")
	if err != nil {
		return nil, err
	}
	defer connection.Close(ctx)
	results, err := connection.PgConn().Exec(ctx, statements).ReadAll()
	if err != nil {
		return nil, err
	}
	for _, values := range results[len(results)-1].Rows {
		row := make([]string, len(values))
		for index, value := range values {
			row[index] = "NULL"
			if value != nil {
				row[index] = string(value)
			}
		}
		rows = append(rows, row)
	}
	return rows, nil
}

// RunQuery is TryQuery, and fails the test at an error.
func (s *Server) RunQuery(statements string) [][]string {
	s.t.Helper()
	rows, err := s.TryQuery(statements)
	if err != nil {
		s.t.Fatalf("%s: %v", statements, err)
	}
	return rows
}

// IsTrue reports whether a query succeeds and returns only the value true.
func (s *Server) IsTrue(query string) bool {
	rows, _ := s.TryQuery(query)
	return len(rows) == 1 && rows[0][0] == "t"
}

// RequireRows fails the test unless query returns the expected rows, whose values are separated by "|".
func (s *Server) RequireRows(query string, expected ...string) {
	s.t.Helper()
	var actual []string
	for _, row := range s.RunQuery(query) {
		actual = append(actual, strings.Join(row, "|"))
	}
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("%s\nreturns  %q\nexpected %q", query, actual, expected)
	}
}
