package analyzer

import (
	"go/types"
	"regexp"
	"slices"
	"strings"
)

const sdkPath = "github.com/gendry-freight/reprise"

// isExempt reports whether a package is described by the tables of this file instead of its source.
func isExempt(packagePath, modulePath string) bool {
	firstElement, _, _ := strings.Cut(packagePath, "/")
	if (modulePath == "" || modulePath == "std") && !strings.Contains(firstElement, ".") && packagePath != "command-line-arguments" {
		return true
	}
	rest, isSDK := strings.CutPrefix(packagePath+"/", sdkPath+"/")
	directory, _, _ := strings.Cut(rest, "/")
	return isSDK && slices.Contains([]string{"", "api", "client", "internal", "reprisetest"}, directory)
}

const (
	readsClock            = "reads the clock; use tx.Now"
	waitsOnClock          = "waits on the clock; use tx.Sleep or reprise.After"
	readsTimeZone         = "depends on the machine's time zones; use UTC or time.FixedZone"
	isRandom              = "is a random source; use tx.Random"
	doesIO                = "does I/O or reads the environment; use an Endpoint or the program's input"
	printsOutput          = "does I/O, again in every replay; return the value in the result or an error"
	readsProcess          = "depends on the state of the process"
	isConcurrency         = "is native concurrency; use tx.Go, tx.Wait, tx.Select and reprise.PrivateChannel"
	iteratesMapOrder      = "has the random order of a map; iterate over reprise.SortByKey(m)"
	iteratesUnorderedKeys = "has the random order of a map; iterate over slices.SortedFunc(maps.Keys(m), compare)"
)

// rule applies to the functions, methods (Type.Method) and variables of a package whose names match.
type rule struct {
	names  *regexp.Regexp
	reason string
}

func compileNames(pattern string) *regexp.Regexp { return regexp.MustCompile("^(" + pattern + ")$") }

// ruleTables is built on first use, so that commands that never vet do not pay for it at start-up.
type ruleTables struct {
	// forbidden lists rules by package. The first match counts, and an empty reason permits the name.
	forbidden map[string][]rule
	// mutators lists the functions that change their receiver or, without one, their first argument.
	mutators map[string]*regexp.Regexp
}

func buildRuleTables() *ruleTables {
	newRules := func(pairs ...string) (rules []rule) {
		for pair := range slices.Chunk(pairs, 2) {
			rules = append(rules, rule{compileNames(pair[0]), pair[1]})
		}
		return rules
	}
	allIO, randomSource := newRules(".*", doesIO), newRules(`New\w*|\w+\..*`, "", ".*", isRandom)
	logging := newRules(`(Logger\.)?(Print|Fatal|Panic|Output|Debug|Info|Warn|Error|Log)(f|ln|Context|Attrs)?`, printsOutput)
	return &ruleTables{
		forbidden: map[string][]rule{
			"time": newRules("Now|Since|Until", readsClock, "Sleep|After|AfterFunc|Tick|NewTimer|NewTicker", waitsOnClock,
				`Local|Time\.Local|LoadLocation`, readsTimeZone),
			"context":      newRules(`With(Timeout|Deadline)\w*|AfterFunc`, waitsOnClock),
			"math/rand":    randomSource,
			"math/rand/v2": randomSource,
			"crypto/rand":  newRules(".*", isRandom),
			"hash/maphash": newRules(".*", isRandom),
			"fmt":          newRules("(Print|Scan)(f|ln)?", printsOutput),
			"log":          logging,
			"log/slog":     logging,
			"os":           newRules(`Err\w+|Is[A-Z]\w+|Expand|\w+Error\..*`, "", ".*", doesIO),
			"io/ioutil":    newRules(`ReadFile|WriteFile|ReadDir|Temp\w+`, doesIO),
			"net": newRules(`(Dial|Listen|Lookup|Resolve|Interface|File)\w*|(Dialer|Resolver|ListenConfig|\w*Conn|\w*Listener)\..*`,
				doesIO),
			"net/http":              newRules(`Get|Head|Post\w*|(Listen|Serve)\w*|(Client|Transport|RoundTripper|Server)\..*`, doesIO),
			"crypto/tls":            newRules(`(Dial|Listen|Load)\w*|(Dialer|Conn)\..*`, doesIO),
			"path/filepath":         newRules("Abs|EvalSymlinks|Glob|Walk|WalkDir", doesIO),
			"database/sql":          newRules(`Open\w*|(DB|Conn|Tx|Stmt)\..*`, doesIO),
			"flag":                  allIO,
			"net/rpc":               allIO,
			"net/smtp":              allIO,
			"os/exec":               allIO,
			"os/signal":             allIO,
			"os/user":               allIO,
			"plugin":                allIO,
			"syscall":               allIO,
			"golang.org/x/sys/unix": allIO,
			sdkPath + "/client":     newRules(`New|Client\..*`, doesIO),
			"runtime":               newRules(`Num\w+|GOMAXPROCS|ReadMemStats|Stack|Callers|SetFinalizer|AddCleanup|Gosched`, readsProcess),
			"runtime/debug":         newRules("Stack|PrintStack|ReadGCStats", readsProcess),
			"sync":                  newRules(`(WaitGroup|Cond)\..*`, isConcurrency, `Map\.Range`, iteratesMapOrder),
			"reflect":               newRules(`Value\.(MapKeys|MapRange)`, iteratesMapOrder, `Select|Value\.(Try)?(Send|Recv)`, isConcurrency),
		},
		mutators: map[string]*regexp.Regexp{
			"sync":           compileNames(`Map\.(Store|Swap|Delete|Clear|LoadOr\w+|LoadAnd\w+|Compare\w+)|Once\.Do`),
			"sync/atomic":    compileNames(`(\w+\.)?(Add|Store|Swap|CompareAndSwap|And|Or)\w*`),
			"math/rand":      compileNames(`\w+\..*`),
			"math/rand/v2":   compileNames(`\w+\..*`),
			"math/big":       compileNames(`\w+\.(Set\w*|Add|Sub|Mul|Div|Quo|Rem|Mod|Neg|Abs|Exp|Lsh|Rsh)`),
			"bytes":          compileNames(`Buffer\.(Write\w*|Read\w*|Reset|Truncate|Next)`),
			"strings":        compileNames(`Builder\.(Write\w*|Reset)`),
			"io":             compileNames(`Writer\.Write|WriteString`),
			"fmt":            compileNames(`Fprint\w*`),
			"sort":           compileNames(`Sort|Stable|Slice|SliceStable|Strings|Ints|Float64s`),
			"slices":         compileNames(`Sort|SortFunc|SortStableFunc|Reverse|(Delete|Compact)(Func)?|Insert|Replace`),
			"net/url":        compileNames(`Values\.(Add|Set|Del)`),
			"net/http":       compileNames(`Header\.(Add|Set|Del)`),
			"net/textproto":  compileNames(`MIMEHeader\.(Add|Set|Del)`),
			"maps":           compileNames(`Copy|Insert|DeleteFunc`),
			"container/list": compileNames(`List\.(Push|Insert|Move|Remove|Init)\w*`),
			"container/heap": compileNames(`Push|Pop|Remove|Fix|Init`),
		},
	}
}

// findReason returns why a program must not use object, or "".
func (r *ruleTables) findReason(object types.Object) string {
	for _, rule := range r.forbidden[object.Pkg().Path()] {
		if rule.names.MatchString(getLocalName(object)) {
			return rule.reason
		}
	}
	return ""
}

func (r *ruleTables) isMutator(function *types.Func) bool {
	names := r.mutators[function.Pkg().Path()]
	return names != nil && names.MatchString(getLocalName(function))
}

// storesInArgument reports whether function is a method of the SDK whose result writes to its argument.
func storesInArgument(function *types.Func) bool {
	return function.Pkg().Path() == sdkPath && function.Name() == "Into"
}

// implicitMethods are called by the SDK or the standard library on values that a program hands them.
var implicitMethods = []string{
	"Validate", "Error", "Unwrap", "Is", "As", "String", "GoString", "Format", "IsZero",
	"MarshalJSON", "UnmarshalJSON", "MarshalText", "UnmarshalText", "MarshalCBOR", "UnmarshalCBOR", "MarshalBinary", "UnmarshalBinary",
	"Len", "Less", "Swap", "Push", "Pop", "Read", "Write",
}

// standardInterfacePackages declare interfaces that so many types implement that a call is resolved only
// to the types that program code mentions, through implicitMethods.
var standardInterfacePackages = []string{"fmt", "io", "sort", "encoding", "encoding/json", "container/heap"}

func isTransaction(t types.Type) bool {
	named := findNamed(t)
	return named != nil && named.Obj().Pkg() != nil && getID(named.Obj()) == sdkPath+".Tx"
}
