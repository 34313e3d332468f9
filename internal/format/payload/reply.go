package payload

import (
	"errors"
	"reflect"
	"slices"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// InexactReplyPrefix precedes the recorded body of a reply in which encoding/json would replace a character, or in which
// a node has found another fault. It makes the body undecodable for an SDK that does not call CheckReply.
const InexactReplyPrefix = "(inexact text)"

// infoInexactText is not a value of CBOR. It marks an item of majorText in which a character has been replaced.
const infoInexactText = 28

var errInexactText = errors.New("the text is invalid or ambiguous in the charset of the reply, or has an unpaired UTF-16 surrogate")

// CheckReply returns an error if decoding the JSON text into T would replace a character, or turn null into a number.
// The members that T ignores may be anything that encoding/json accepts.
func (Codec[T]) CheckReply(text []byte) error {
	root, err := parseReply(text)
	if err != nil {
		return err
	}
	return visitTypedItems(root, reflect.TypeFor[T](), func(value item, valueType reflect.Type) error {
		if usesInexactText(value, removePointers(valueType)) {
			return errInexactText
		}
		return checkNullNumber(value, valueType)
	})
}

// CheckLegacyReply is the check under which a reply without Choice.checks_used_members was recorded.
func (Codec[T]) CheckLegacyReply(text []byte) error {
	root, err := parseJSON(text)
	if _, conversionErr := FromJSON(text); err != nil || conversionErr != nil {
		return nil
	}
	return visitTypedItems(root, reflect.TypeFor[T](), func(value item, valueType reflect.Type) error {
		if value.isNull() && isPlainNumber(valueType) {
			return newMismatchError(value, "a number")
		}
		return nil
	})
}

// usesInexactText leaves the descendants that visitTypedItems reaches to their own calls.
func usesInexactText(value item, target reflect.Type) bool {
	if value.major == majorText || target.Kind() == reflect.Interface || hasCustomDecoding(target) {
		return containsInexactText(value)
	}
	for index := 0; value.major == majorMap && index < len(value.children); index += 2 {
		// An inexact name is not ASCII, so it can only mean a field whose name is not either.
		if containsInexactText(value.children[index]) &&
			(target.Kind() != reflect.Struct || slices.ContainsFunc(getStructLayout(target).members, hasNonASCIIName)) {
			return true
		}
	}
	return false
}

func hasNonASCIIName(member structMember) bool {
	return utf8.RuneCountInString(member.Name) < len(member.Name)
}

func containsInexactText(value item) bool {
	return value.major == majorText && value.info == infoInexactText || slices.ContainsFunc(value.children, containsInexactText)
}

// parseReply is like parseJSON, but accepts every text that encoding/json accepts. The items lack their encoding.
func parseReply(text []byte) (root item, err error) {
	err = DecodeJSON(text, func(decoder *jsontext.Decoder) error {
		root, err = readReplyItem(decoder)
		return err
	}, jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
	return root, err
}

func readReplyItem(decoder *jsontext.Decoder) (value item, err error) {
	switch decoder.PeekKind() {
	case '[':
		value.major = majorArray
	case '{':
		value.major = majorMap
	default:
		return readReplyScalar(decoder)
	}
	_, err = decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' && decoder.PeekKind() != '}' {
		var child item
		child, err = readReplyItem(decoder)
		value.children = append(value.children, child)
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return value, err
}

func readReplyScalar(decoder *jsontext.Decoder) (item, error) {
	literal, err := decoder.ReadValue()
	switch literal.Kind() {
	case 'n':
		return item{head: head{major: majorSimple, info: infoNull}}, err
	case '"':
		content, replacementErr := jsontext.AppendUnquote(nil, literal)
		text := item{head: head{major: majorText}, content: content}
		if replacementErr != nil {
			text.info = infoInexactText
		}
		return text, err
	}
	return item{head: head{major: majorLiteral}, content: literal.Clone()}, err
}
