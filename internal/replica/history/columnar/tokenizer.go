package columnar

import (
	"bytes"
	"math"
)

// token is a piece of a field, and the instruction that reproduces it.
type token struct {
	code     opcode
	argument byte
	text     []byte
}

// tokenizer splits a field according to its format. The texts of the tokens add up to the field, and alias it.
type tokenizer struct {
	references *References
	tokens     []token
}

func (t *tokenizer) emitToken(code opcode, argument byte, text []byte) {
	t.tokens = append(t.tokens, token{code, argument, text})
}

func (t *tokenizer) emitContent(data []byte, format Format) {
	switch format.kind {
	case kindText:
		t.emitText(data)
	case kindSymbol:
		t.emitString(stringRemainder, data)
	case kindRandom:
		t.emitRaw(data)
	case kindPayload:
		t.emitPayload(data)
	case kindMessage:
		t.emitMessage(data, format.fields)
	}
}

func (t *tokenizer) emitString(extent byte, data []byte) {
	if len(data) > 0 {
		t.emitToken(opString, extent, data)
	}
}

func (t *tokenizer) emitRaw(data []byte) {
	if len(data) > math.MaxUint8 {
		t.emitString(stringLong, data)
	} else {
		t.emitToken(opRaw, byte(len(data)), data)
	}
}

func (t *tokenizer) emitReference(data []byte) (isReference bool) {
	for index, reference := range t.references {
		if len(data) > 0 && bytes.Equal(data, reference) {
			t.emitToken(opReference, byte(index), data)
			return true
		}
	}
	return false
}
