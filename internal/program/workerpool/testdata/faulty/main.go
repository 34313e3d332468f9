// Faulty is a deployment whose programs misbehave in every way that a worker must survive.
package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/gendry-freight/reprise"
)

// input configures a program. If MarkerPath is set, the program first appends its process ID to that file.
type input struct {
	Text       string `json:"text"`
	MarkerPath string `json:"marker_path"`
	// ReleasePath is the file that the program "poll" waits for.
	ReleasePath string `json:"release_path"`
	// SuspensionCount is the number of further steps, each of which has the same behavior.
	SuspensionCount int `json:"suspension_count"`
}

type listNode struct{ next *listNode }

var retained [][]byte

func recurseForever(depth int) int { return recurseForever(depth+1) + 1 }

// loopWithoutPreemption starves the watchdog: the runtime cannot preempt a loop without calls in a
// function that must not grow its stack, once the preemption signal is ignored.
//
//go:nosplit
func loopWithoutPreemption() {
	for {
	}
}

var behaviors = map[string]func(input) string{
	"echo":        func(in input) string { return in.Text },
	"pid":         func(input) string { return fmt.Sprint(os.Getpid()) },
	"environment": func(input) string { return strings.Join(os.Environ(), " ") },
	"print": func(in input) string {
		for range 1000 {
			fmt.Println(in.Text)
			fmt.Fprint(os.Stderr, in.Text)
		}
		return in.Text
	},
	// compute uses the CPU time in Text.
	"compute": useCPUTime,
	// compute-and-stop holds 100 MiB, which quadruples its CPU limit, and is then stopped like a paused machine.
	"compute-and-stop": func(in input) string {
		retained = [][]byte{make([]byte, 100<<20)}
		useCPUTime(in)
		if _, err := os.Stat(in.ReleasePath); err != nil {
			_ = os.WriteFile(in.ReleasePath, nil, 0o600)
			_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP)
			time.Sleep(100 * time.Millisecond)
		}
		return in.Text
	},
	// delay is blocked for the time in Text.
	"delay": func(in input) string {
		duration, _ := time.ParseDuration(in.Text)
		time.Sleep(duration)
		return in.Text
	},
	"kill": func(input) string { _ = syscall.Kill(os.Getpid(), syscall.SIGKILL); select {} },
	"poll": func(in input) string {
		for {
			if _, err := os.Stat(in.ReleasePath); !errors.Is(err, os.ErrNotExist) {
				return in.Text
			}
			time.Sleep(time.Millisecond)
		}
	},
	"loop": func(input) string {
		for {
		}
	},
	"loop-without-preemption": func(input) string { signal.Ignore(syscall.SIGURG); loopWithoutPreemption(); return "" },
	"block":                   func(input) string { select {} },
	"sleep":                   func(input) string { time.Sleep(time.Hour); return "" },
	"recurse":                 func(input) string { return fmt.Sprint(recurseForever(0)) },
	"allocate-slices": func(input) string {
		for {
			retained = append(retained, make([]byte, 1<<20))
		}
	},
	"allocate-nodes": func(input) string {
		for head := (*listNode)(nil); ; {
			head = &listNode{next: head}
			runtime.KeepAlive(head)
		}
	},
	// allocate holds the number of MiB in Text in one slice.
	"allocate": func(in input) string {
		mebibytes, _ := strconv.Atoi(in.Text)
		retained = [][]byte{make([]byte, mebibytes<<20)}
		time.Sleep(20 * time.Millisecond)
		return in.Text
	},
	"allocate-halves": func(in input) string {
		mebibytes, _ := strconv.Atoi(in.Text)
		retained = [][]byte{make([]byte, mebibytes<<19), make([]byte, mebibytes<<19)}
		return in.Text
	},
	// collect-without-memory makes the collector extend its queue of spans while the kernel refuses every new mapping.
	"collect-without-memory": func(input) string {
		runtime.GC() // It starts the collector's goroutines and threads.
		debug.SetGCPercent(-1)
		objects := make([]*[64]*byte, 100_000)
		for index := range objects {
			objects[index] = new([64]*byte)
		}
		defer runtime.KeepAlive(objects)
		_ = syscall.Setrlimit(syscall.RLIMIT_DATA, &syscall.Rlimit{Cur: 1, Max: 1})
		runtime.GC()
		return strings.Repeat("x", 16<<20)[:1]
	},
	// fault-pages uses the CPU time in Text, nearly all of it in the kernel's page fault handler.
	"fault-pages": func(in input) string {
		duration, _ := time.ParseDuration(in.Text)
		for start := getCPUTime(); getCPUTime()-start < duration; {
			pages, _ := syscall.Mmap(-1, 0, 1<<20,
				syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
			for offset := 0; offset < len(pages); offset += os.Getpagesize() {
				pages[offset] = 1
			}
			_ = syscall.Munmap(pages)
		}
		return in.Text
	},
	"allocate-once": func(input) string { return strings.Repeat("x", 8<<30)[:1] },
	"exit":          func(input) string { os.Exit(0); return "" },
	"panic-in-goroutine": func(input) string {
		go panic("outside the transaction")
		select {}
	},
	"goexit": func(input) string { runtime.Goexit(); return "" },
}

func useCPUTime(in input) string {
	duration, _ := time.ParseDuration(in.Text)
	for start := getCPUTime(); getCPUTime()-start < duration; {
		for range 100_000 {
		}
	}
	return in.Text
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func main() {
	var programs []reprise.Program
	for name, behavior := range behaviors {
		programs = append(programs, reprise.NewProgram(name, func(tx *reprise.Tx, in input) (string, error) {
			if in.MarkerPath != "" {
				file, err := os.OpenFile(in.MarkerPath, os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600)
				if err != nil {
					return "", err
				}
				fmt.Fprintln(file, os.Getpid())
				file.Close()
			}
			for range in.SuspensionCount {
				behavior(in)
				tx.Now()
			}
			return behavior(in), nil
		}))
	}
	reprise.Serve(programs...)
}
