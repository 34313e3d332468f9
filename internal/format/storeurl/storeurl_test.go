package storeurl

import (
	"fmt"
	"strings"
	"testing"
)

func TestWitnessMustBeASeparateStore(t *testing.T) {
	expected := Archive{Location{Path: "/a"}, Location{Path: "p", Bucket: "b", Host: "host", Region: "r"}}
	if parsed, err := Parse("file:///a#witness=s3://b/p?endpoint=http://host&region=r"); parsed != expected || err != nil {
		t.Errorf("Parse returns %+v and %v, expected %+v", parsed, err, expected)
	}
	for text, expectedText := range map[string]string{
		"file:///a#witness=file:///ab":                  "<nil>",
		"s3://b#witness=s3://b?endpoint=http://other":   "<nil>",
		"file:///a#witness=file:///a/":                  "overlaps",
		"file:///a/b#witness=file:///a":                 "overlaps",
		"s3://b#witness=s3://b/p":                       "overlaps",
		"file:///a#witness=":                            `after "#witness="`,
		"file:///a#witness=file:///b#witness=file:///c": `after "#witness="`,
		"file:///a#file:///b":                           "optionally #witness=URL",
	} {
		if _, err := Parse(text); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("Parse(%q) returns %v, expected %q", text, err, expectedText)
		}
	}
}
