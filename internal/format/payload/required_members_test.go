package payload

import "testing"

func checkRequiredMembersOf[T any](t *testing.T, expectsComplete bool, bodies ...string) {
	t.Helper()
	for _, body := range bodies {
		if err := NewCodec[T]().CheckRequiredMembers([]byte(body)); (err == nil) != expectsComplete {
			t.Errorf("%s as %T: the error is %v, expected completeness %v", body, *new(T), err, expectsComplete)
		}
	}
}

func TestRequiredMembers(t *testing.T) {
	type quote struct {
		State    string
		Price    int    `json:"price"`
		Note     string `json:"note,omitempty"`
		Discount *int
	}
	type optionalQuote struct {
		Price int `json:",omitzero"`
	}
	type offer struct{ Quotes []quote }
	const job = `{"job":1,"state":"queued"}`
	checkRequiredMembersOf[quote](t, true, `{"state":"done","price":0}`, `{"State":"","PRICE":7,"job":1}`)
	checkRequiredMembersOf[quote](t, false, job, `{}`, `{"state":null,"price":7}`)
	checkRequiredMembersOf[*quote](t, false, job, `null`)
	checkRequiredMembersOf[struct{ quote }](t, false, job)
	checkRequiredMembersOf[optionalQuote](t, true, `{"price":7}`)
	checkRequiredMembersOf[optionalQuote](t, false, job)
	checkRequiredMembersOf[struct{ Quote optionalQuote }](t, true, `{"quote":{}}`)
	checkRequiredMembersOf[offer](t, true, `{"quotes":null}`, `{"quotes":[{"state":"done","price":7}]}`)
	checkRequiredMembersOf[offer](t, false, job, `{"quotes":[`+job+`]}`)
	checkRequiredMembersOf[struct{ Job int }](t, true, job)
}
