package programtext

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// EscapeText replaces each control character by an escape sequence, so that a user's text cannot command a
// terminal, reorder a line or forge another one. It replaces invalid UTF-8 too.
func EscapeText(text string) string {
	if !strings.ContainsFunc(text, func(character rune) bool { return character < ' ' || character > '~' }) {
		return text
	}
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) || unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp) {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// FormatGroups returns "group 1" or "groups 1, 2".
func FormatGroups(groups []uint32) string {
	numbers := make([]string, len(groups))
	for index, group := range groups {
		numbers[index] = fmt.Sprint(group)
	}
	if len(groups) == 1 {
		return "group " + numbers[0]
	}
	return "groups " + strings.Join(numbers, ", ")
}

// FormatTime returns microseconds since the Unix epoch in RFC 3339, in UTC and with milliseconds.
func FormatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000Z07:00")
}

// FormatEnum returns the name that value has in JSON. See FormatEnumNumber.
func FormatEnum[Enum protoreflect.Enum](value Enum) string {
	return FormatEnumNumber(value.Descriptor(), value.Number())
}

// FormatEnumNumber returns a value's lowercase name without the prefix that spells its type: "committed" for
// TRANSACTION_STATUS_COMMITTED of TransactionStatus.
func FormatEnumNumber(enum protoreflect.EnumDescriptor, number protoreflect.EnumNumber) string {
	value := enum.Values().ByNumber(number)
	if value == nil {
		return strconv.Itoa(int(number))
	}
	name := string(value.Name())
	for remainingLetters := len(enum.Name()); remainingLetters > 0; {
		var word string
		word, name, _ = strings.Cut(name, "_")
		remainingLetters -= max(len(word), 1)
	}
	return strings.ToLower(name)
}
