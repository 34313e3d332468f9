package topology

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// findLine returns the line of a valid TOML document that defines field or, if field is absent, its
// nearest parent. It returns 0 if there is none. Like the decoder, it ignores letter case.
func findLine(document []byte, field string) int {
	index := fieldIndex{offsets: map[string]uint32{}, tableCounts: map[string]int{}}
	index.addDocument(document)
	for path := "." + strings.ToLower(field); path != ""; path = path[:strings.LastIndexAny(path, ".[")] {
		if offset, ok := index.offsets[path]; ok {
			return 1 + bytes.Count(document[:offset], []byte("\n"))
		}
	}
	return 0
}

// fieldIndex locates the fields of a document. Its paths are in lower case and start with a dot.
type fieldIndex struct {
	offsets map[string]uint32
	// tableCounts holds the number of elements seen so far of each array of tables.
	tableCounts map[string]int
}

func (x *fieldIndex) addDocument(document []byte) {
	var parser unstable.Parser
	parser.Reset(document)
	tablePath := ""
	for parser.NextExpression() {
		switch expression := parser.Expression(); expression.Kind {
		case unstable.Table, unstable.ArrayTable:
			tablePath = x.addKey("", expression)
		case unstable.KeyValue:
			x.addValue(x.addKey(tablePath, expression), expression.Value())
		}
	}
}

// addKey records each part of the dotted key of expression and returns the whole path.
func (x *fieldIndex) addKey(path string, expression *unstable.Node) string {
	for parts := expression.Key(); parts.Next(); {
		part := parts.Node()
		path += "." + strings.ToLower(string(part.Data))
		x.addOffset(path, part.Raw.Offset)
		if expression.Kind == unstable.ArrayTable && parts.IsLast() {
			x.tableCounts[path]++
		}
		if tableCount := x.tableCounts[path]; tableCount > 0 {
			path = fmt.Sprintf("%s[%d]", path, tableCount-1)
			x.addOffset(path, part.Raw.Offset)
		}
	}
	return path
}

func (x *fieldIndex) addValue(path string, value *unstable.Node) {
	if value.Raw.Length > 0 {
		x.addOffset(path, value.Raw.Offset)
	}
	for index, children := 0, value.Children(); children.Next(); index++ {
		if child := children.Node(); value.Kind == unstable.InlineTable {
			x.addValue(x.addKey(path, child), child.Value())
		} else {
			x.addValue(fmt.Sprintf("%s[%d]", path, index), child)
		}
	}
}

func (x *fieldIndex) addOffset(path string, offset uint32) {
	if _, ok := x.offsets[path]; !ok {
		x.offsets[path] = offset
	}
}
