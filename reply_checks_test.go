package reprise_test

import (
	"encoding/json"
	"math/big"
	"strings"
	"testing"
	"time"

	"github.com/gendry-freight/reprise"
	"github.com/gendry-freight/reprise/internal/format/payload"
	"github.com/gendry-freight/reprise/internal/format/pb/programpb"
)

type checkedReply struct {
	Price   int64
	Quoted  int64 `json:",string"`
	Total   big.Int
	Ratio   big.Rat
	Limit   *big.Int
	Time    time.Time
	Raw     json.RawMessage
	Any     any
	Names   map[string][]string
	Foreign struct{ Größe int }
}

var checkedEndpoint = reprise.NewEndpoint[int, checkedReply]("checked")

func TestReplyIsCheckedByTheRulesOfItsRecord(t *testing.T) {
	const inexact = payload.InexactReplyPrefix
	for _, test := range []struct {
		body                         string
		isAccepted, isAcceptedBefore bool
	}{
		{`{"price":null}`, false, false},
		{`{"price":null,"other":1e999}`, false, true},
		{`{"price":null,"price":1}`, false, true},
		{`{"quoted":"null"}`, false, true},
		{`{"total":null}`, false, true},
		{`{"ratio":null}`, false, true},
		{`{"limit":null,"time":null,"raw":null,"any":null,"names":null}`, true, true},
		{`{"other":` + strings.Repeat("[", 5000) + "null" + strings.Repeat("]", 5000) + `}`, true, true},
		{`{"price":null`, false, false},
		{inexact + `{"other":"\ud800","\ud800":1}`, true, false},
		{inexact + `{"other":"\ud800","price":null}`, false, false},
		{inexact + `{"any":[{"a":"\ud800"}]}`, false, false},
		{inexact + `{"raw":{"\ud800":1}}`, false, false},
		{inexact + `{"names":{"\ud800":[]}}`, false, false},
		{inexact + "{\"names\":{\"a\":[\"\xff\"]}}", false, false},
		{inexact + "{\"foreign\":{\"Gr\xffe\":1}}", false, false},
	} {
		for checksUsedMembers, isAccepted := range map[bool]bool{true: test.isAccepted, false: test.isAcceptedBefore} {
			x := startProgram(t, func(tx *reprise.Tx) (any, error) {
				if _, err := checkedEndpoint.Fetch(tx, 0); (err == nil) != isAccepted {
					t.Errorf("%.60s with checksUsedMembers = %t: the error is %v", test.body, checksUsedMembers, err)
				}
				return 0, nil
			})
			x.Answer(0, &programpb.Choice{
				Number: 200, Value: []byte(test.body), StrictBody: true, RefusesNullNumbers: true, ChecksUsedMembers: checksUsedMembers,
			})
			x.RequireCommit(0)
		}
	}
}
